/** Bounds the memory of a message before it is parsed, because an exhausted heap ends the process. */

import { assertVerified } from "../errors.js";

/** It is half of the longest string of V8. */
export const MAX_MESSAGE_BYTES = 256 << 20;
/** The memory of an empty object and its reference. */
const JSON_VALUE_BYTES = 64;

/** Returns an estimate of the memory that the parsed `text` takes. Throws if that exceeds `MAX_MESSAGE_BYTES`. */
export function measureMessage(text: string): number {
  let byteCount = /[\u0100-\uffff]/.test(text) ? 2 * text.length : text.length;
  const valueStart = /[[{,]/g;
  while (byteCount <= MAX_MESSAGE_BYTES && valueStart.test(text)) byteCount += JSON_VALUE_BYTES;
  assertVerified(
    byteCount <= MAX_MESSAGE_BYTES,
    `the parsed message would exceed ${MAX_MESSAGE_BYTES} bytes`,
  );
  return byteCount;
}
