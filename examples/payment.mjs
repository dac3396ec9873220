// A payment over HTTP with no dependency, for Node.js 20 or later. docs/http-payments.md explains each step.
// It verifies no proof, so send only to nodes that you trust.

import { createPrivateKey, createPublicKey, randomBytes, sign } from "node:crypto";
import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";

const BECH32_ALPHABET = "qpzry9x8gf2tvdw0s3jn54khce6mua7l";
const BECH32_GENERATORS = [0x3b6a57b2, 0x26508e6d, 0x1ea119fa, 0x3d4233dd, 0x2a1462b3];
const BECH32M_RESIDUE = 0x2bc830a3;
const EXPANDED_ADDRESS_PREFIX = [3, 3, 0, 10, 17];
const PKCS8_ED25519_PREFIX = "302e020100300506032b657004220420";
const SIGNATURE_TAG = Buffer.from("jonquil/transaction");
// The block time may be behind the local clock.
const CLOCK_SKEW_MS = 5_000;
const WAIT_TIMEOUT_MS = 3_000;
const RETRY_DELAY_MS = 200;

export function readKeyFile(path) {
  const secret = readFileSync(path, "utf8").replace(/#.*|\s/g, "");
  if (!/^[0-9a-f]{64}$/i.test(secret)) throw new Error(`${path}: expected 64 hexadecimal digits`);
  return createPrivateKey({ key: Buffer.from(PKCS8_ED25519_PREFIX + secret, "hex"), format: "der", type: "pkcs8" });
}

/** Verifies the checksum, because a transfer to a mistyped address would create that account. */
function decodeAddress(address) {
  const text = address.toLowerCase();
  const values = [...text.slice(3)].map((character) => BECH32_ALPHABET.indexOf(character));
  let residue = 1;
  for (const value of [...EXPANDED_ADDRESS_PREFIX, ...values]) {
    const terms = BECH32_GENERATORS.filter((_, bit) => (residue >> (25 + bit)) & 1);
    residue = terms.reduce((sum, term) => sum ^ term, ((residue & 0x1ffffff) << 5) ^ value);
  }
  if (!text.startsWith("jq1") || values.length !== 58 || values.includes(-1) || residue !== BECH32M_RESIDUE) {
    throw new Error(`invalid address ${JSON.stringify(address)}`);
  }
  const bits = values.map((value) => value.toString(2).padStart(5, "0")).join("");
  return Buffer.from(bits.slice(0, 256).match(/.{8}/g).map((byte) => parseInt(byte, 2)));
}

/** Returns `value` as a little-endian unsigned integer of `byteCount` bytes. */
function encodeInteger(value, byteCount) {
  const integer = BigInt(value);
  if (BigInt.asUintN(8 * byteCount, integer) !== integer) throw new RangeError(`${value} is not a u${8 * byteCount}`);
  return Buffer.from(integer.toString(16).padStart(2 * byteCount, "0"), "hex").reverse();
}

/** Returns the signed transaction in base64. Each call makes a new payment. */
export function signPayment({ key, chainId, to, amount, asset = 0, memo = "", lifetimeMs = 25_000 }) {
  const now = Date.now();
  const message = Buffer.concat([
    encodeInteger(1, 1), // The format version.
    Buffer.from(createPublicKey(key).export({ format: "jwk" }).x, "base64url"),
    randomBytes(8), // The nonce.
    encodeInteger((now - CLOCK_SKEW_MS) * 1000, 8),
    encodeInteger((now + lifetimeMs) * 1000, 8),
    encodeInteger(0, 1), // The index of the operation `transfer`.
    decodeAddress(to),
    encodeInteger(asset, 2),
    encodeInteger(amount, 8),
    encodeInteger(Buffer.byteLength(memo), 4),
    Buffer.from(memo),
  ]);
  const domain = Buffer.concat([SIGNATURE_TAG, Buffer.from(chainId, "hex")]);
  const signature = sign(null, Buffer.concat([encodeInteger(domain.length, 1), domain, message]), key);
  return Buffer.concat([message, signature]).toString("base64");
}

/** An error of the node is thrown with its `code` and `data`. */
export async function callMethod(url, method, params = {}) {
  const response = await fetch(url, {
    method: "POST",
    headers: { "Content-Type": "application/json" },
    body: JSON.stringify({ jsonrpc: "2.0", id: 1, method, params }),
    signal: AbortSignal.timeout(2 * WAIT_TIMEOUT_MS),
  });
  const { result, error } = await response.json();
  if (error) throw Object.assign(new Error(), error);
  return result;
}

/**
 * Sends the same bytes to each of `urls` in turn, until the status is `confirmed` or `expired`.
 * If it throws, the payment may still execute: call it again with the same `transaction`.
 */
export async function settlePayment(urls, transaction, timeoutMs = 60_000) {
  const deadline = performance.now() + timeoutMs;
  let lastError;
  for (let attempt = 0; performance.now() < deadline; attempt++) {
    try {
      const parameters = { transaction, timeoutMs: WAIT_TIMEOUT_MS };
      const result = await callMethod(urls[attempt % urls.length], "sendTransactionAndWait", parameters);
      if (result.status === "confirmed" || result.status === "expired") return result;
    } catch (error) {
      if (error.data?.retry === "never") throw error;
      lastError = error;
      await sleep(error.data?.retryAfterMs ?? RETRY_DELAY_MS);
    }
  }
  throw new Error(`the payment is unresolved after ${timeoutMs} ms`, { cause: lastError });
}
