/** Ed25519 keys and signatures. */

import { ED25519_TORSION_SUBGROUP, ed25519 } from "@noble/curves/ed25519.js";
import { bytesToNumberLE } from "@noble/curves/utils.js";
import { concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import * as P from "micro-packed";
import { type Address, encodeAddress, type Hash, hashCoder, hashValue, stringCoder } from "./borsh.js";

const ALGORITHM = "Ed25519";
/** Precedes a 32-byte secret in PKCS #8 (RFC 8410). */
const PKCS8_PREFIX = hex.decode("302e020100300506032b657004220420");
const SMALL_ORDER_COORDINATES = new Set(
  ED25519_TORSION_SUBGROUP.map((point) => decodeYCoordinate(hex.decode(point))),
);

/** Anything that makes Ed25519 signatures, such as a `SigningKey`, a wallet or a key management service. */
export interface Signer {
  readonly address: Address;
  /** The open calls of `signBytes` that the signer accepts. The default is 1, and further ones wait in a queue. */
  readonly maxConcurrentCalls?: number;
  signBytes(bytes: Uint8Array): Promise<Uint8Array>;
}

/** A WebCrypto key, whose secret cannot be read back. */
export class SigningKey implements Signer {
  readonly address: Address;
  readonly #privateKey: CryptoKey;

  private constructor(privateKey: CryptoKey, publicKey: Uint8Array) {
    this.#privateKey = privateKey;
    this.address = encodeAddress(publicKey);
  }

  static async fromSecret(secret: Uint8Array): Promise<SigningKey> {
    const publicKey = ed25519.getPublicKey(secret);
    const pkcs8 = concatBytes(PKCS8_PREFIX, secret);
    return new SigningKey(
      await crypto.subtle.importKey("pkcs8", pkcs8, ALGORITHM, false, ["sign"]),
      publicKey,
    );
  }

  /** `text` is the content of a file from `jonquil keys generate`. */
  static async fromKeyFile(text: string): Promise<SigningKey> {
    const digits = text.replace(/^\s*#.*/gm, "").replace(/\s/g, "");
    if (!/^[0-9a-f]{64}$/i.test(digits)) throw new TypeError("expected a key file of 64 hexadecimal digits");
    return SigningKey.fromSecret(hex.decode(digits));
  }

  /** Takes an Ed25519 key pair, which a browser can store in IndexedDB. */
  static async fromKeyPair({ privateKey, publicKey }: CryptoKeyPair): Promise<SigningKey> {
    return new SigningKey(privateKey, new Uint8Array(await crypto.subtle.exportKey("raw", publicKey)));
  }

  /** Returns the publicly known key of an account of `jonquil localnet` or `testnet`. */
  static deriveTestAccount(index: number, seed = 0n): Promise<SigningKey> {
    const fields = [stringCoder.encode("account"), P.U64LE.encode(seed), P.U64LE.encode(BigInt(index))];
    return SigningKey.fromSecret(hex.decode(hashValue("test key", ...fields)));
  }

  async signBytes(bytes: Uint8Array): Promise<Uint8Array> {
    return new Uint8Array(await crypto.subtle.sign(ALGORITHM, this.#privateKey, bytes as BufferSource));
  }
}

export class VerifyingKey {
  #nativeKey?: Promise<CryptoKey>;

  constructor(readonly bytes: Uint8Array) {}

  /** WebCrypto accepts a subset of the signatures of ZIP-215, and may refuse to import an unusual key. */
  async verifyNatively(signature: Uint8Array, signedBytes: Uint8Array): Promise<boolean> {
    this.#nativeKey ??= crypto.subtle.importKey("raw", this.bytes as BufferSource, ALGORITHM, false, [
      "verify",
    ]);
    return this.#nativeKey.then(
      (key) => crypto.subtle.verify(ALGORITHM, key, signature as BufferSource, signedBytes as BufferSource),
      () => false,
    );
  }
}

/**
 * Whether all `checks` are valid under ZIP-215, the rule of the chain. WebCrypto is much faster than the JavaScript
 * implementation of that rule, which therefore decides only the signatures that WebCrypto rejects.
 */
export async function verifySignatures(
  signedBytes: Uint8Array,
  checks: { key: VerifyingKey; signature: Uint8Array }[],
): Promise<boolean> {
  const results = await Promise.all(
    checks.map(({ key, signature }) => key.verifyNatively(signature, signedBytes)),
  );
  return checks.every(
    ({ key, signature }, index) =>
      results[index] || ed25519.verify(signature, signedBytes, key.bytes, { zip215: true }),
  );
}

/** `chainId` is the epoch ID unless `kind` is a transaction. */
export function buildSignedBytes(
  kind: "transaction" | "vote" | "validator-change",
  chainId: Hash,
  message: Uint8Array,
): Uint8Array {
  const tag = utf8ToBytes(`jonquil/${kind}`);
  return concatBytes(Uint8Array.of(tag.length + 32), tag, hashCoder.encode(chainId), message);
}

function decodeYCoordinate(point: Uint8Array): bigint {
  return ed25519.Point.Fp.create(BigInt.asUintN(255, bytesToNumberLE(point)));
}

/** Whether anyone can sign for `publicKey`. */
export function hasSmallOrder(publicKey: Uint8Array): boolean {
  return SMALL_ORDER_COORDINATES.has(decodeYCoordinate(publicKey));
}
