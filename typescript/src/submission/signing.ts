/** Builds the window and the payload of a new transaction, and signs version 1. */

import { randomBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import * as P from "micro-packed";
import type { Address, Hash } from "../formats/borsh.js";
import type { Signer } from "../formats/keys.js";
import { type Delegation, encodePayload, type Operation } from "../formats/payload.js";
import { MAX_WINDOW_US, signPayload, type Transaction, type ValidityWindow } from "../formats/transaction.js";
import { checkInteger, readClock, rejectUnknownOptions, setBounded, sleepFor } from "../utilities.js";
import { recordOrders, type TrailingCancelSigner } from "./trailing-cancels.js";

export interface AccountOptions {
  /** Signs as a trade key of another account. */
  delegation?: Delegation;
  /** The account whose allowance pays the fees and deposits. */
  sponsor?: Address;
}

export interface SigningOptions {
  /** A string is encoded as UTF-8. */
  memo?: string | Uint8Array;
  /** The time until the expiry, from now or else from `validFrom`. The default is 25 s. */
  lifetimeMs?: number;
  /** Post-dates the transaction, in Unix microseconds. */
  validFrom?: number;
}

const CLOCK_SKEW_ALLOWANCE_US = 5_000_000;
const DEFAULT_LIFETIME_MS = 25_000;
/** Leaves a position for a leading cancel. */
const POSITION_DISTANCE_US = 2;
/** The delay after the first failure of a signing that the client requests. It doubles, because each call can prompt a wallet's user. */
export const SIGNING_RETRY_DELAY_MS = 200;
const MAX_SIGNING_ATTEMPT_COUNT = 3;

/** A cancel voids the orders with a lower `validFrom` in any session, so all signers of the process share this. */
let lastValidFrom = 0;
const unsubmittedTransactions = new WeakSet<Transaction>();
/** The key is the ID of the caller's cancel. */
const trailingCancels = new Map<Hash, TrailingCancelSigner[]>();
const MAX_TRAILED_CANCEL_COUNT = 4096;

export function drawRandomU64(): bigint {
  return P.U64LE.decode(randomBytes(8));
}

/** `validFrom` increases strictly, unless the clock has stepped back so far that a transaction would be delayed. */
function reserveValidFrom(): number {
  const now = readClock();
  lastValidFrom = Math.max(
    now - CLOCK_SKEW_ALLOWANCE_US,
    lastValidFrom > now ? 0 : lastValidFrom + POSITION_DISTANCE_US,
  );
  return lastValidFrom;
}

/** Validates everything that will be signed, and records its orders. */
export function prepareTransaction(
  signer: Signer,
  chainId: Hash,
  operation: Operation,
  {
    delegation,
    sponsor,
    memo = "",
    lifetimeMs = DEFAULT_LIFETIME_MS,
    validFrom,
    ...otherOptions
  }: AccountOptions & SigningOptions,
): { window: ValidityWindow; payloadBytes: Uint8Array; cancelSigners: TrailingCancelSigner[] } {
  rejectUnknownOptions(otherOptions);
  const allowanceUs = validFrom === undefined ? CLOCK_SKEW_ALLOWANCE_US : 0;
  const maxLifetimeMs = (MAX_WINDOW_US - allowanceUs) / 1000;
  if (!(lifetimeMs > 0 && lifetimeMs <= maxLifetimeMs)) {
    throw new RangeError(`lifetimeMs must be above 0 and at most ${maxLifetimeMs}, found ${lifetimeMs}`);
  }
  const payloadBytes = encodePayload({
    sponsor,
    delegation,
    operation,
    memo: typeof memo === "string" ? utf8ToBytes(memo) : memo,
  });
  const start = checkInteger("validFrom", validFrom ?? reserveValidFrom(), 1);
  return {
    window: { validFrom: start, expiresAt: start + allowanceUs + Math.ceil(lifetimeMs * 1000) },
    payloadBytes,
    cancelSigners:
      validFrom === undefined ? recordOrders(signer, chainId, { operation, delegation, sponsor }, start) : [],
  };
}

/** Signs a cancel of the client's own. Returns `undefined` if the signer keeps failing, so that the caller's one goes on. */
export async function retrySigning(signCancel: () => Promise<Transaction>): Promise<Transaction | undefined> {
  for (let index = 0; index < MAX_SIGNING_ATTEMPT_COUNT; index++) {
    if (index > 0) await sleepFor(SIGNING_RETRY_DELAY_MS * 2 ** (index - 1));
    const transaction = await signCancel().catch(() => undefined);
    if (transaction) return transaction;
  }
  return undefined;
}

export function listTrailingCancelSigners({ id }: Transaction): TrailingCancelSigner[] {
  return trailingCancels.get(id) ?? [];
}

export function recordSigning(transaction: Transaction, cancelSigners: TrailingCancelSigner[]): Transaction {
  if (cancelSigners.length > 0)
    setBounded(trailingCancels, transaction.id, cancelSigners, MAX_TRAILED_CANCEL_COUNT);
  unsubmittedTransactions.add(transaction);
  return transaction;
}

/** Returns true once for a transaction that this process has signed, and never for one that was restored from bytes. */
export function claimFirstSubmission(transaction: Transaction): boolean {
  return unsubmittedTransactions.delete(transaction);
}

/** Signs a version 1 transaction, which is independent of all others. It needs no client. */
export async function signUnordered(
  signer: Signer,
  chainId: Hash,
  operation: Operation,
  { nonce = drawRandomU64(), ...options }: AccountOptions & SigningOptions & { nonce?: bigint } = {},
): Promise<Transaction> {
  const { window, payloadBytes, cancelSigners } = prepareTransaction(signer, chainId, operation, options);
  return recordSigning(await signPayload(signer, chainId, { nonce }, window, payloadBytes), cancelSigners);
}
