/** The operations on whole fields of an answer. In JavaScript, a false field of 240 MB would block the process for seconds. */

import { createHash } from "node:crypto";

/** Also accepts the URL-safe alphabet, which changes no decoded byte. */
export function decodeBase64(text: string): Uint8Array {
  if (typeof text !== "string" || text.length % 4 !== 0) throw new TypeError("expected padded base64 text");
  const bytes = new Uint8Array(Buffer.byteLength(text, "base64"));
  // The decoder omits any other character.
  if (Buffer.from(bytes.buffer).write(text, "base64") !== bytes.length)
    throw new TypeError("the base64 text has an invalid character");
  return bytes;
}

export function hashBytes(...parts: Uint8Array[]): Uint8Array {
  const hash = createHash("sha256");
  for (const part of parts) hash.update(part);
  return new Uint8Array(hash.digest());
}
