import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes } from "@noble/hashes/utils.js";
import { base64 } from "@scure/base";

export function decodeBase64(text: string): Uint8Array {
  return base64.decode(text);
}

export function hashBytes(...parts: Uint8Array[]): Uint8Array {
  return sha256(concatBytes(...parts));
}
