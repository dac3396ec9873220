/**
 * Sends the transactions of one session, or one version 1 transaction, in order to one endpoint at a time. After a
 * failure or a timeout, it sends all unresolved ones to the next endpoint.
 */

import { type JonquilError, RpcError } from "../errors.js";
import type { Transaction } from "../formats/transaction.js";
import type { Reader } from "../reader.js";
import type { Endpoint } from "../transport/endpoint.js";
import { MAX_RETRY_DELAY_MS, RETRY_DELAY_MS } from "../transport/pool.js";
import { readClock } from "../utilities.js";
import type { ExpiryScanner } from "./expiry.js";
import { SessionOrder, type Slot } from "./session-order.js";
import { Submission } from "./submission.js";

/** One transaction on its way to a node. Exactly one of the callbacks is called. */
export interface Send {
  endpoint: Endpoint;
  /** The skip, if one is needed, and then the transaction. */
  transactions: Transaction[];
  onAccepted(): void;
  /** `isRefusal` says that the node has not taken the transaction. */
  onError(error: JonquilError, isRefusal: boolean): void;
}

/** The use of one endpoint, until the next failover. */
interface Attempt {
  endpoint: Endpoint;
}

class Delivery extends Submission {
  /** The last attempt that has sent the transaction, first at `sentAt`. */
  attempt?: Attempt;
  sentAt = 0;
  sentSkip?: Transaction;
  needsResend = false;
  unansweredCount = 0;
  failureCount = 0;
  invalidCount = 0;
}

const MAX_UNCONFIRMED_COUNT = 4096;
const MIN_RESEND_DELAY_MS = 50;
const MAX_TIMEOUT_FACTOR = 8;
/** A transaction is given up after this many failures, but not before every endpoint has failed unless it is invalid. */
const MAX_FAILURE_COUNT = 3;
/** The same node accepts the transaction after a pause. */
const FLOW_CONTROL_KINDS = ["RateLimited", "PredecessorMissing"];

export class SendQueue {
  readonly order = new SessionOrder();
  readonly #deliveries = new WeakMap<Slot, Delivery>();
  readonly #tried = new Set<Endpoint>();
  #attempt?: Attempt;
  #pausedUntil = 0;
  #confirmedAt = 0;
  #timeoutFactor = 1;

  /** `scheduleSends` requests a call of `collectSends`. */
  constructor(
    private readonly reader: Reader,
    private readonly scanner: ExpiryScanner,
    private readonly scheduleSends: () => void,
  ) {}

  addTransaction(transaction: Transaction, mayHaveSpread: boolean): Submission {
    const slot = this.order.retainTransaction(transaction);
    const delivery = new Delivery(transaction, mayHaveSpread);
    Object.assign(slot, { submission: delivery, isAccepted: false });
    this.#deliveries.set(slot, delivery);
    if (slot.isAbandoned) void this.scanner.addSubmission(delivery);
    void delivery.outcome.then(({ status }) => {
      slot.isAbandoned = status !== "confirmed";
      if (status === "confirmed") this.#recordConfirmation(transaction);
      this.scheduleSends();
    });
    return delivery;
  }

  /** Applies the timeouts, and returns what is due for sending, in order. */
  collectSends(): Send[] {
    const [now, time] = [performance.now(), readClock()];
    for (const slot of this.order.listBlockers(now)) this.#abandonSlot(slot);
    for (const slot of this.order.takeExpiringSlots(now, time)) this.#abandonSlot(slot);
    for (const slot of this.order.slots) {
      if (slot.submission) slot.submission.successorId ??= this.order.findSuccessorId(slot);
    }
    this.order.removeEndedSlots(time);

    const sends: Send[] = [];
    const unresolved = this.order.slots.filter((slot) => !slot.isAbandoned && !slot.submission?.isSettled);
    for (const slot of unresolved.slice(0, MAX_UNCONFIRMED_COUNT)) {
      const delivery = this.#deliveries.get(slot);
      if (delivery && slot === unresolved[0]) this.#checkTimeout(delivery, now, time);
      if (!delivery || now < this.#pausedUntil) break;
      const skips = this.order.getSkips(slot, this.scheduleSends);
      if (!skips) break;
      // A node may have accepted the transaction before its predecessor was abandoned.
      delivery.needsResend ||= skips.some((skip) => skip !== delivery.sentSkip);
      if (this.#attempt && delivery.attempt === this.#attempt && !delivery.needsResend) continue;
      sends.push(this.#beginSend(slot, delivery, skips, now));
    }
    return sends;
  }

  /** Resends without waiting for the timeout, because confirmations arrive only on the connection of a send. */
  handleDisconnection(endpoint: Endpoint): void {
    if (this.#attempt?.endpoint !== endpoint) return;
    this.#endAttempt();
    this.scheduleSends();
  }

  #beginSend(slot: Slot, delivery: Delivery, skips: Transaction[], now: number): Send {
    this.#attempt ??= { endpoint: this.reader.pool.selectEndpoint(this.#tried) };
    const attempt = this.#attempt;
    if (delivery.attempt !== attempt) Object.assign(delivery, { attempt, sentAt: now });
    delivery.needsResend = false;
    delivery.sentSkip = skips[0];
    delivery.unansweredCount++;
    const recordAnswer = (isAccepted: boolean, isRefusal: boolean) => {
      delivery.unansweredCount--;
      delivery.mayHaveSpread ||= !isRefusal;
      if (delivery.attempt === attempt) slot.isAccepted = isAccepted;
    };
    return {
      endpoint: attempt.endpoint,
      transactions: [...skips, delivery.transaction],
      onAccepted: () => recordAnswer(true, false),
      onError: (error, isRefusal) => {
        recordAnswer(false, isRefusal);
        this.#handleError(slot, delivery, attempt, error);
        this.scheduleSends();
      },
    };
  }

  #handleError(slot: Slot, delivery: Delivery, attempt: Attempt, error: JonquilError): void {
    if (error instanceof RpcError && FLOW_CONTROL_KINDS.includes(error.kind)) {
      if (attempt !== this.#attempt) return;
      delivery.needsResend = true;
      this.#pausedUntil =
        performance.now() + Math.min(Math.max(error.retryAfterMs, MIN_RESEND_DELAY_MS), MAX_RETRY_DELAY_MS);
      return;
    }
    if (attempt === this.#attempt) this.#endAttempt();
    delivery.failureCount++;
    if (error instanceof RpcError && error.retry === "never") delivery.invalidCount++;
    const endpointCount = this.reader.pool.endpoints.length;
    const isInvalid = delivery.invalidCount >= Math.min(MAX_FAILURE_COUNT, endpointCount);
    const isUndeliverable = delivery.failureCount >= Math.max(MAX_FAILURE_COUNT, endpointCount);
    // A cancel is resent for as long as an earlier order can execute.
    if (delivery.unansweredCount > 0 || (slot.isRemoval && this.order.hasUnresolvedPredecessor(slot))) return;
    if (!delivery.mayHaveSpread && (isInvalid || isUndeliverable)) delivery.reportFailure("refused", error);
    else if (isInvalid) this.#abandonSlot(slot);
  }

  #checkTimeout(oldest: Delivery, now: number, time: number): void {
    if (!this.#attempt || oldest.attempt !== this.#attempt) return;
    const waitMs = Math.min(
      now - oldest.sentAt,
      now - this.#confirmedAt,
      (time - oldest.transaction.validFrom) / 1000,
    );
    if (waitMs < this.reader.settings.resendTimeoutMs * this.#timeoutFactor + this.reader.blockIntervalMs)
      return;
    this.#attempt.endpoint.beginSuspension();
    this.#timeoutFactor = Math.min(2 * this.#timeoutFactor, MAX_TIMEOUT_FACTOR);
    this.#endAttempt();
  }

  #endAttempt(): void {
    this.#attempt = undefined;
    this.#pausedUntil = this.reader.pool.isExhausted(this.#tried) ? performance.now() + RETRY_DELAY_MS : 0;
  }

  #recordConfirmation(transaction: Transaction): void {
    this.order.recordConfirmation(transaction);
    this.#confirmedAt = performance.now();
    this.#timeoutFactor = 1;
    this.#tried.clear();
    if (this.#attempt) this.#tried.add(this.#attempt.endpoint);
  }

  /** Stops sending the transaction. It may have executed or may still, so only the scanner can report an expiry. */
  #abandonSlot(slot: Slot): void {
    if (slot.isAbandoned || slot.submission?.isSettled) return;
    slot.isAbandoned = true;
    if (!slot.submission) return;
    slot.submission.mayHaveSpread = true;
    void this.scanner.addSubmission(slot.submission);
  }
}
