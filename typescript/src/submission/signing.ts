/** Builds the window and the payload of a new transaction, and signs version 1. */

import { bytesToHex, randomBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import * as P from "micro-packed";
import { type Address, type Hash, hashBytes } from "../formats/borsh.js";
import type { Signer } from "../formats/keys.js";
import {
  computeCapacity,
  type Delegation,
  encodePayload,
  isRenaming,
  listItems,
  type Operation,
  type Payload,
} from "../formats/payload.js";
import type { Receipt } from "../formats/receipt.js";
import { MAX_WINDOW_US, signPayload, type Transaction, type ValidityWindow } from "../formats/transaction.js";
import { checkInteger, readClock, rejectUnknownOptions, setBounded, sleepFor } from "../utilities.js";
import type { Confirmation } from "../verification/confirmation.js";
import { type FormerIds, Renamings } from "./renamings.js";
import {
  type CancelSignerList,
  CLOCK_SKEW_ALLOWANCE_US,
  listAheadOrders,
  prepareTrailingCancels,
  RETENTION_US,
  recordOrders,
  type TrailingCancelSigner,
} from "./trailing-cancels.js";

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

const DEFAULT_LIFETIME_MS = 25_000;
/** The delay after the first failure of a signing that the client requests. It doubles, because each call can prompt a wallet's user. */
export const SIGNING_RETRY_DELAY_MS = 200;
const MAX_SIGNING_ATTEMPT_COUNT = 3;

/** A cancel voids the orders with a lower `validFrom` in any session, so all signers of the process share this. */
let lastValidFrom = 0;
/** Its value before the latest step back of over `RETENTION_US`. */
let timeBeforeStep = 0;
const unsubmittedTransactions = new WeakSet<Transaction>();
/** The key is the ID of the caller's cancel. */
const trailingCancels = new Map<Hash, CancelSignerList>();
const MAX_TRAILED_CANCEL_COUNT = 4096;
/** The key is the signer ID. It is set by the first client, because only a client gets the receipts that end a renaming. */
let renamingsBySigner: Map<string, Renamings> | undefined;

/** The former IDs of the signings with a nonce and a window of the caller, by their arguments. */
const repeatableSignings = new Map<string, FormerIds>();
const MAX_REPEATABLE_SIGNING_COUNT = 4096;

export function enableRenamings(): void {
  renamingsBySigner ??= new Map();
}

function buildSignerId(chainId: Hash, signer: Address, delegation?: Delegation): string {
  return `${chainId} ${signer} ${delegation?.account} ${delegation?.grantId}`.toLowerCase();
}

function openRenamings(signerId: string, operation: Operation): Renamings | undefined {
  if (listItems(operation).some(isRenaming) && !renamingsBySigner?.has(signerId))
    renamingsBySigner?.set(signerId, new Renamings());
  return renamingsBySigner?.get(signerId);
}

/** Returns `undefined` for a receipt of a later format, which the caller learns when it reads that. */
function decodeReceipt(confirmation: Confirmation): Receipt | undefined {
  try {
    return confirmation.receipt;
  } catch {
    return undefined;
  }
}

export function recordConfirmation(
  chainId: Hash,
  transaction: Transaction,
  confirmation: Confirmation,
): void {
  const payload = renamingsBySigner?.size ? transaction.payload : undefined;
  if (!payload) return;
  const signerId = buildSignerId(chainId, transaction.signer, payload.delegation);
  const renamings = renamingsBySigner?.get(signerId);
  const receipt = renamings && decodeReceipt(confirmation);
  if (receipt)
    renamings.recordReceipt(transaction.validFrom, payload.operation, payload.formerIds ?? [], receipt);
  if (renamings?.isEmpty) renamingsBySigner?.delete(signerId);
}

export function drawRandomU64(): bigint {
  return P.U64LE.decode(randomBytes(8));
}

/** `validFrom` increases strictly, unless the clock has stepped back so far that a transaction would be delayed. */
function reserveValidFrom(): number {
  const now = readClock();
  if (lastValidFrom > now - CLOCK_SKEW_ALLOWANCE_US + RETENTION_US) timeBeforeStep = lastValidFrom;
  lastValidFrom = Math.max(now - CLOCK_SKEW_ALLOWANCE_US, lastValidFrom > now ? 0 : lastValidFrom + 1);
  return lastValidFrom;
}

/** Validates everything that will be signed, and records its orders. `nonce` is set if the caller has chosen it. */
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
  nonce?: bigint,
): { window: ValidityWindow; payloadBytes: Uint8Array; listCancelSigners?: CancelSignerList } {
  rejectUnknownOptions(otherOptions);
  const allowanceUs = validFrom === undefined ? CLOCK_SKEW_ALLOWANCE_US : 0;
  const maxLifetimeMs = (MAX_WINDOW_US - allowanceUs) / 1000;
  if (!(lifetimeMs > 0 && lifetimeMs <= maxLifetimeMs)) {
    throw new RangeError(`lifetimeMs must be above 0 and at most ${maxLifetimeMs}, found ${lifetimeMs}`);
  }
  const payload: Payload = {
    sponsor,
    delegation,
    operation,
    memo: typeof memo === "string" ? utf8ToBytes(memo) : memo,
  };
  const payloadBytes = encodePayload(payload);
  const start = checkInteger("validFrom", validFrom ?? reserveValidFrom(), 1);
  const signerId = buildSignerId(chainId, signer.address, delegation);
  const aheadOrders = validFrom === undefined ? listAheadOrders(signerId, start) : [];
  // A repeated call must give the same bytes, or the second would be `expired` once the first has executed.
  const isRepeatable = nonce !== undefined && validFrom !== undefined;
  const key = isRepeatable ? `${signerId} ${nonce} ${start} ${bytesToHex(hashBytes(payloadBytes))}` : "";
  const capacity = computeCapacity(payloadBytes.length);
  const signing = { operation, validFrom: start, now: readClock(), aheadOrders, timeBeforeStep, capacity };
  const formerIds = repeatableSignings.get(key) ??
    openRenamings(signerId, operation)?.recordSigning(signing) ?? { stated: [], omitted: [] };
  if (validFrom === undefined) recordOrders(signerId, operation, start);
  if (isRepeatable) setBounded(repeatableSignings, key, formerIds, MAX_REPEATABLE_SIGNING_COUNT);
  if (formerIds.stated.length > 0) payload.formerIds = formerIds.stated;
  return {
    window: { validFrom: start, expiresAt: start + allowanceUs + Math.ceil(lifetimeMs * 1000) },
    payloadBytes: payload.formerIds ? encodePayload(payload) : payloadBytes,
    listCancelSigners: prepareTrailingCancels(signer, chainId, payload, {
      ...signing,
      omittedIds: formerIds.omitted,
    }),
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

/** See `CancelSignerList`. */
export function listTrailingCancelSigners(
  { id }: Transaction,
  confirmation?: Confirmation,
): TrailingCancelSigner[] {
  const receipt = confirmation && decodeReceipt(confirmation);
  return confirmation && !receipt ? [] : (trailingCancels.get(id)?.(receipt) ?? []);
}

export function hasTrailingCancels({ id }: Transaction): boolean {
  return trailingCancels.has(id);
}

export function recordSigning(transaction: Transaction, listCancelSigners?: CancelSignerList): Transaction {
  if (listCancelSigners)
    setBounded(trailingCancels, transaction.id, listCancelSigners, MAX_TRAILED_CANCEL_COUNT);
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
  { nonce, ...options }: AccountOptions & SigningOptions & { nonce?: bigint } = {},
): Promise<Transaction> {
  const { window, payloadBytes, listCancelSigners } = prepareTransaction(
    signer,
    chainId,
    operation,
    options,
    nonce,
  );
  const transaction = await signPayload(
    signer,
    chainId,
    { nonce: nonce ?? drawRandomU64() },
    window,
    payloadBytes,
  );
  return recordSigning(transaction, listCancelSigners);
}
