/** The signed envelope of a payload. */

import { concatBytes } from "@noble/hashes/utils.js";
import { base64, hex } from "@scure/base";
import * as P from "micro-packed";
import {
  type Address,
  addressCoder,
  decodeAddress,
  defineStruct,
  type Hash,
  hashBytes,
  safeU64Coder,
} from "./borsh.js";
import { buildSignedBytes, hasSmallOrder, type Signer, VerifyingKey, verifySignatures } from "./keys.js";
import { decodePayload, type Payload } from "./payload.js";

export const MAX_WINDOW_US = 120_000_000;
const MAX_TRANSACTION_BYTES = 8192;
const SIGNATURE_BYTES = 64;
const ENVELOPE_BYTES = 57;

/** A block can include a transaction if `validFrom <= block time < expiresAt`, in Unix microseconds. */
export interface ValidityWindow {
  validFrom: number;
  expiresAt: number;
}

/** A `nonce` selects version 1, and a `sessionId` version 2. */
export type Sequencing = { nonce: bigint } | { sessionId: bigint; after: number | undefined };

const envelopeCoder = defineStruct({
  version: P.U8,
  signer: addressCoder,
  nonceOrSessionId: P.U64LE,
  validFrom: safeU64Coder,
  expiresAt: safeU64Coder,
});

/** Signed bytes, which execute at most once however often they are submitted. */
export class Transaction implements ValidityWindow {
  readonly id: Hash;
  readonly signer: Address;
  readonly validFrom: number;
  readonly expiresAt: number;
  /** Set in version 1. */
  readonly nonce?: bigint;
  /** Set in version 2. */
  readonly sessionId?: bigint;
  /** The `validFrom` of the predecessor in the session. */
  readonly after?: number;
  readonly #bytes: Uint8Array;
  readonly #payloadBytes: Uint8Array;

  private constructor(bytes: Uint8Array) {
    const message = bytes.subarray(0, -SIGNATURE_BYTES);
    if (message.length < ENVELOPE_BYTES || bytes.length > MAX_TRANSACTION_BYTES) {
      throw new RangeError(
        `transaction of ${bytes.length} bytes is truncated or exceeds ${MAX_TRANSACTION_BYTES}`,
      );
    }
    const { version, signer, nonceOrSessionId, validFrom, expiresAt } = envelopeCoder.decode(
      message.subarray(0, ENVELOPE_BYTES),
    );
    checkWindow({ validFrom, expiresAt });
    const body = message.subarray(ENVELOPE_BYTES);
    if (version === 1) {
      this.nonce = nonceOrSessionId;
      this.#payloadBytes = body;
    } else if (version === 2) {
      const afterOffset = P.U32LE.decode(body.subarray(0, 4));
      if (afterOffset > 0 && afterOffset >= validFrom) {
        throw new RangeError(`after_offset ${afterOffset} is not below validFrom ${validFrom}`);
      }
      this.sessionId = nonceOrSessionId;
      this.after = afterOffset > 0 ? validFrom - afterOffset : undefined;
      this.#payloadBytes = body.subarray(4);
    } else {
      throw new RangeError(`expected transaction version 1 or 2, found ${version}`);
    }
    this.id = hex.encode(hashBytes(bytes));
    this.signer = signer;
    this.validFrom = validFrom;
    this.expiresAt = expiresAt;
    this.#bytes = bytes;
  }

  /** Does not verify the signature. */
  static fromBytes(bytes: Uint8Array): Transaction {
    return new Transaction(new Uint8Array(bytes));
  }

  static fromBase64(text: string): Transaction {
    return new Transaction(base64.decode(text.trim()));
  }

  toBytes(): Uint8Array {
    return this.#bytes.slice();
  }

  toBase64(): string {
    return base64.encode(this.#bytes);
  }

  get isSkip(): boolean {
    return this.sessionId !== undefined && this.#payloadBytes.length === 0;
  }

  /** It is `undefined` for a skip and for a malformed payload. */
  get payload(): Payload | undefined {
    return decodePayload(this.#payloadBytes.slice());
  }

  async verifySignature(chainId: Hash): Promise<boolean> {
    const key = new VerifyingKey(decodeAddress(this.signer));
    const signedBytes = buildSignedBytes("transaction", chainId, this.#bytes.subarray(0, -SIGNATURE_BYTES));
    const signature = this.#bytes.subarray(-SIGNATURE_BYTES);
    return !hasSmallOrder(key.bytes) && verifySignatures(signedBytes, [{ key, signature }]);
  }
}

function checkWindow({ validFrom, expiresAt }: ValidityWindow): void {
  if (!(expiresAt > validFrom && expiresAt - validFrom <= MAX_WINDOW_US)) {
    throw new RangeError(`expiresAt ${expiresAt} must be 1 µs to 120 s after validFrom ${validFrom}`);
  }
}

export async function signPayload(
  signer: Signer,
  chainId: Hash,
  sequencing: Sequencing,
  { validFrom, expiresAt }: ValidityWindow,
  payloadBytes: Uint8Array,
): Promise<Transaction> {
  const fields = { signer: signer.address, validFrom, expiresAt };
  const message =
    "nonce" in sequencing
      ? concatBytes(
          envelopeCoder.encode({ ...fields, version: 1, nonceOrSessionId: sequencing.nonce }),
          payloadBytes,
        )
      : concatBytes(
          envelopeCoder.encode({ ...fields, version: 2, nonceOrSessionId: sequencing.sessionId }),
          P.U32LE.encode(computeAfterOffset(validFrom, sequencing.after)),
          payloadBytes,
        );
  const signature = await signer.signBytes(buildSignedBytes("transaction", chainId, message));
  return Transaction.fromBytes(concatBytes(message, signature));
}

/** A predecessor that is more than a whole window earlier constrains nothing, and its offset could overflow. */
function computeAfterOffset(validFrom: number, after = validFrom): number {
  return validFrom - after > MAX_WINDOW_US ? 0 : validFrom - after;
}
