/** A submitted transaction, with its sends and what nodes have answered. */

import { type JonquilError, RpcError } from "../errors.js";
import type { Transaction } from "../formats/transaction.js";
import type { Endpoint } from "../transport/endpoint.js";
import { Submission } from "./submission.js";

/** One transaction on its way to a node. Exactly one of the callbacks is called. */
export interface Send {
  endpoint: Endpoint;
  /** The skip, if one is needed, and then the transaction. */
  transactions: Transaction[];
  /** It does not wait for the subscription of its connection, because another one gets the confirmation too. */
  isUrgent?: boolean;
  onAccepted(): void;
  /** `isRefusal` says that the node has not taken the transaction. */
  onError(error: JonquilError, isRefusal: boolean): void;
}

/** The use of one endpoint, until the next failover. */
export interface Attempt {
  endpoint: Endpoint;
  startedAt: number;
  /** That of the endpoint at the start. */
  suspensionCount: number;
  /** When a transaction exceeded the resend timeout, unless one has been confirmed since. */
  overdueAt?: number;
  /** The `overdueAt` after which the endpoint got everything again, because no standby took the copies. */
  resentAfter?: number;
  /** The first send of a transaction that has expired since the last confirmation. */
  expiredSentAt?: number;
}

/** This many endpoints, or all, must find a transaction invalid. Fewer faulty ones get no removal skipped. */
export const MAX_REFUSAL_COUNT = 3;

export class Delivery extends Submission {
  /** The last attempt that has sent the transaction, first at `sentAt`. */
  attempt?: Attempt;
  sentAt = 0;
  sentSkip?: Transaction;
  needsResend = false;
  unansweredCount = 0;
  /** Whether the last answer of a working node was `pending`. */
  isAccepted = false;
  acceptingAttempt?: Attempt;
  /** The attempt that has answered `RateLimited`, unless an acceptance has followed. */
  limitingAttempt?: Attempt;
  /** The copies that standbys have accepted, or have yet to answer. */
  copyCount = 0;
  /** The first standby that has accepted one. */
  acceptingStandby?: Endpoint;
  confirmingEndpoint?: Endpoint;
  /** The latest block time before a resend that has found the accepted transaction uncommitted. */
  omittedAt = 0;
  /** The block time from which this transaction, if it is a removal, passes omitted predecessors. */
  omissionDeadline = Infinity;
  /** The last failure, unless an acceptance has followed it. */
  error?: JonquilError;
  /** The endpoints that have found it invalid, and have not accepted it since. */
  invalidEndpoints?: Set<Endpoint>;
  /** Those of them whose reply showed that it blocks a payable successor, with the floor at that time. */
  blockingFloors?: Map<Endpoint, number>;
  #failedEndpoints?: Set<Endpoint>;
  #failureCount = 0;

  /** `blockTime` is the latest one before the send. */
  recordAcceptance(attempt: Attempt, blockTime: number): void {
    if (this.acceptingAttempt) this.omittedAt = Math.max(this.omittedAt, blockTime);
    this.invalidEndpoints?.delete(attempt.endpoint);
    this.blockingFloors?.delete(attempt.endpoint);
    if (attempt !== this.attempt) return;
    this.isAccepted = true;
    this.acceptingAttempt = attempt;
    this.limitingAttempt = undefined;
    this.error = undefined;
    this.#failedEndpoints = undefined;
    this.#failureCount = 0;
  }

  recordFailure(endpoint: Endpoint, error: JonquilError): void {
    this.error = error;
    this.#failureCount++;
    this.#failedEndpoints = (this.#failedEndpoints ?? new Set()).add(endpoint);
    if (isInvalidVerdict(error)) this.invalidEndpoints = (this.invalidEndpoints ?? new Set()).add(endpoint);
  }

  /** Whether enough endpoints have found it invalid, or every one has failed, and no answer is outstanding. */
  isUndeliverable(endpointCount: number): boolean {
    if (!this.error || this.unansweredCount > 0) return false;
    return (
      (this.invalidEndpoints?.size ?? 0) >= Math.min(MAX_REFUSAL_COUNT, endpointCount) ||
      (this.#failedEndpoints?.size === endpointCount && this.#failureCount >= MAX_REFUSAL_COUNT)
    );
  }
}

export function isInvalidVerdict(error: JonquilError): boolean {
  return error instanceof RpcError && error.retry === "never";
}
