/** Builds the window and the payload of a new transaction, and signs version 1. */

import { randomBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import * as P from "micro-packed";
import {
  CLOCK_SKEW_ALLOWANCE_US,
  type ClockReading,
  readClocks,
  SharedClock,
  type TimeSource,
} from "../clock.js";
import { OrderIdChangedError, PostDatedOrderError } from "../errors.js";
import type { Address, Hash } from "../formats/borsh.js";
import type { Signer } from "../formats/keys.js";
import { type Delegation, encodePayload, isRenaming, listItems, type Operation } from "../formats/payload.js";
import { MAX_WINDOW_US, signPayload, type Transaction, type ValidityWindow } from "../formats/transaction.js";
import { checkInteger, rejectUnknownOptions } from "../utilities.js";
import { queueSigner } from "./signer-queue.js";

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
  /** The start of the window, in Unix microseconds. An order, replacement or schedule-cancel cannot be post-dated. */
  validFrom?: number;
}

const DEFAULT_LIFETIME_MS = 25_000;
/** A later cancel could not void one of these if it were post-dated. */
const UNSCHEDULABLE_OPERATIONS = ["place", "replace", "schedule_cancel"];

const unsubmittedTransactions = new WeakSet<Transaction>();

export function drawRandomU64(): bigint {
  return P.U64LE.decode(randomBytes(8));
}

/**
 * Validates the arguments, and calls `signWindow` once `sources` have verified the clock, in the order of the calls.
 * Without a source, the system clock counts.
 */
export async function signWithClock(
  clock: SharedClock,
  sources: TimeSource[],
  operation: Operation,
  {
    delegation,
    sponsor,
    memo = "",
    lifetimeMs = DEFAULT_LIFETIME_MS,
    validFrom,
    ...otherOptions
  }: AccountOptions & SigningOptions,
  signWindow: (window: ValidityWindow, payloadBytes: Uint8Array) => Promise<Transaction>,
): Promise<Transaction> {
  rejectUnknownOptions(otherOptions);
  checkInteger("validFrom", validFrom ?? 1, 1);
  const allowanceUs = validFrom === undefined ? CLOCK_SKEW_ALLOWANCE_US : 0;
  const maxLifetimeMs = (MAX_WINDOW_US - allowanceUs) / 1000;
  if (!(lifetimeMs > 0 && lifetimeMs <= maxLifetimeMs)) {
    throw new RangeError(`lifetimeMs must be above 0 and at most ${maxLifetimeMs}, found ${lifetimeMs}`);
  }
  const memoBytes = typeof memo === "string" ? utf8ToBytes(memo) : memo;
  const payloadBytes = encodePayload({ sponsor, delegation, operation, memo: memoBytes });
  const items = listItems(operation);
  const renaming = items.find(isRenaming);
  if (renaming) throw new OrderIdChangedError(renaming.orderId, renaming.newOrderId);
  const needsClock = validFrom === undefined || items.some(({ op }) => UNSCHEDULABLE_OPERATIONS.includes(op));

  const beginSigning = (reading: ClockReading) => {
    const maxValidFrom = needsClock ? clock.reserveValidFrom(reading, sources.length > 0) : Infinity;
    const start = validFrom ?? maxValidFrom;
    if (start > maxValidFrom) throw new PostDatedOrderError(start, maxValidFrom);
    const expiresAt = start + allowanceUs + Math.ceil(lifetimeMs * 1000);
    return signWindow({ validFrom: start, expiresAt }, payloadBytes);
  };
  const transaction = await (sources.length > 0 && (needsClock || clock.hasWaitingActions)
    ? clock.runWhenVerified(sources, beginSigning)
    : beginSigning(readClocks()));
  unsubmittedTransactions.add(transaction);
  return transaction;
}

/** Returns true once for a transaction that this process has signed, and never for one that was restored from bytes. */
export function claimFirstSubmission(transaction: Transaction): boolean {
  return unsubmittedTransactions.delete(transaction);
}

/** Signs a version 1 transaction, which is independent of all others. An open client of the chain verifies its time. */
export async function signUnordered(
  signer: Signer,
  chainId: Hash,
  operation: Operation,
  { nonce = drawRandomU64(), ...options }: AccountOptions & SigningOptions & { nonce?: bigint } = {},
): Promise<Transaction> {
  const clock = SharedClock.getClock(chainId);
  return signWithClock(clock, [...clock.openClients], operation, options, (window, payloadBytes) =>
    signPayload(queueSigner(signer), chainId, { nonce }, window, payloadBytes),
  );
}
