/**
 * Sends the transactions of one session, or one version 1 transaction, in order to one active endpoint. After a failure
 * of that, it sends all unresolved ones to the next. While it only delays them, standbys get copies.
 */

import { type JonquilError, RpcError } from "../errors.js";
import type { Transaction } from "../formats/transaction.js";
import type { Reader } from "../reader.js";
import { type Endpoint, isUnavailability } from "../transport/endpoint.js";
import { MAX_RETRY_DELAY_MS, RETRY_DELAY_MS } from "../transport/pool.js";
import { type AbandonmentReason, canAbandon, computeMargin, computeOmissionDeadline } from "./abandonment.js";
import {
  iterateOverdueSlots,
  iterateRefusedSlots,
  MAX_REMOVAL_WAIT_MS,
  OMISSION_TIMEOUT_MS,
} from "./blockers.js";
import { CopySender } from "./copies.js";
import { type Attempt, Delivery, isInvalidVerdict, type Send } from "./delivery.js";
import type { ExpiryScanner } from "./expiry.js";
import { isRetained, SessionOrder, type Slot } from "./session-order.js";

/** The first retained transactions, as far as one endpoint has answered that they are invalid removals. */
interface InvalidRun {
  floor: number;
  length: number;
  /** This many of them have their blocking verdict. */
  blockingCount: number;
  /** By index among the retained transactions. The replies to the calls of a long run arrive in any order. */
  answers: Map<number, Delivery | "payable">;
}

const MAX_UNCONFIRMED_COUNT = 4096;
const MIN_RESEND_DELAY_MS = 50;
const MAX_TIMEOUT_FACTOR = 8;
/** On a full link, a move would only add the resends and a second copy of each confirmation. */
const CONGESTED_TIMEOUT_FACTOR = 4;
/** The block time is polled once the oldest transaction has been submitted and valid for this long. */
const OVERDUE_AGE_MS = 1000;
const MIN_FEE_CHECK_INTERVAL_MS = 100;
const MAX_FEE_CHECK_COUNT = 64;
/** No successor can follow a longer run of invalid removals, so it blocks without one. It may not fit in one call either. */
const MAX_INVALID_RUN_LENGTH = 32;
/** The same node accepts the transaction after a pause. */
const FLOW_CONTROL_KINDS = ["RateLimited", "PredecessorMissing"];
/** While a removal waits behind a rate limit, a further standby is added at this interval. */
const URGENT_COPY_INTERVAL_MS = 100;
/** A busy session stays at least this long at an endpoint that works, unless a preferred one ends a suspension. */
const MIN_ATTEMPT_DURATION_MS = 5000;

export class SendQueue {
  readonly order = new SessionOrder();
  readonly #tried = new Set<Endpoint>();
  /** The endpoints whose last reply was no timeout or unavailability. */
  readonly #working = new Set<Endpoint>();
  readonly #copySender: CopySender;
  #attempt?: Attempt;
  #pausedUntil = 0;
  #feesCheckedAt = 0;
  #timedOutAt = 0;
  #timeoutFactor = 1;
  /** The headers that have expired a transaction since the last confirmation. */
  #expiryCount = 0;
  #checkedBlockTime = 0;

  /** `scheduleSends` requests a call of `collectSends`. */
  constructor(
    private readonly reader: Reader,
    private readonly scanner: ExpiryScanner,
    private readonly scheduleSends: () => void,
  ) {
    this.#copySender = new CopySender(reader.pool, scheduleSends);
  }

  addTransaction(transaction: Transaction, mayHaveSpread: boolean): Delivery {
    const slot = this.order.retainTransaction(transaction);
    const delivery = new Delivery(transaction, mayHaveSpread);
    const { latestTime } = this.reader.verifier;
    delivery.omissionDeadline = computeOmissionDeadline(
      slot.validFrom,
      this.reader.clock.computeTime(),
      latestTime,
      OMISSION_TIMEOUT_MS * 1000,
    );
    slot.submission = delivery;
    if (slot.expiresAt <= latestTime) this.#abandonSlot(slot, { kind: "ended", blockTime: latestTime });
    if (slot.isAbandoned) void this.scanner.addSubmission(delivery);
    void delivery.outcome.then(({ status }) => {
      if (status === "confirmed") this.#recordConfirmation(slot, delivery);
      else {
        // The scanner may have been the first to see the header that ends the window.
        this.#endWindows();
        this.#abandonSlot(slot, { kind: "failed" });
      }
      this.scheduleSends();
    });
    return delivery;
  }

  reportSigningFailure(slot: Slot): void {
    this.#abandonSlot(slot, { kind: "failed" });
  }

  /** Whether a later block time could abandon a transaction. */
  get needsBlockTime(): boolean {
    const [now, time] = [performance.now(), this.reader.clock.computeTime()];
    const oldest = this.order.slots.find((slot) => slot.submission && isRetained(slot));
    if (!oldest?.submission) return false;
    const ageMs = Math.min(now - oldest.submission.submittedAt, (time - oldest.validFrom) / 1000);
    const first = this.order.slots.find(isRetained) ?? oldest;
    return ageMs > OVERDUE_AGE_MS || time >= Math.min(first.expiresAt, oldest.expiresAt);
  }

  /** Applies the timeouts and the answers, and returns what is due for sending, in order. */
  collectSends(): Send[] {
    const [now, time] = [performance.now(), this.reader.clock.computeTime()];
    this.#abandonBlockers(now);
    for (const slot of this.order.slots) {
      if (!slot.submission) continue;
      slot.submission.successorId ??= this.order.findSuccessorId(slot);
      // In a stall no header ends the window, and only the scanner gives an outcome.
      if (time >= slot.expiresAt) void this.scanner.addSubmission(slot.submission);
    }
    this.order.removeEndedSlots(this.reader.verifier.latestTime);

    const sends: Send[] = [];
    const retained = this.order.listRetainedSlots();
    const run: InvalidRun = { floor: this.order.floor, length: 0, blockingCount: 0, answers: new Map() };
    this.#checkFees(retained, now);
    // Another call has found the endpoint behind or faulty, so its transactions need no timeout of their own.
    if (this.#attempt && this.#attempt.suspensionCount < this.#attempt.endpoint.suspensionCount)
      this.#endAttempt();
    const sendable: [Delivery, Transaction[]][] = [];
    for (const [index, slot] of retained.slice(0, MAX_UNCONFIRMED_COUNT).entries()) {
      const delivery = slot.submission;
      if (delivery && index === 0) this.#checkTimeout(delivery, now);
      if (!delivery) break;
      const skips = this.order.getSkips(slot, this.scheduleSends);
      if (!skips) break;
      sendable.push([delivery, skips]);
      // Until the signer fails, skips are signed during a pause too. Otherwise each waits for the refusal of the previous one.
      if (now < this.#pausedUntil) {
        if (slot.skip?.failureCount) break;
        continue;
      }
      // A node may have accepted the transaction before its predecessor was abandoned.
      delivery.needsResend ||= skips.some((skip) => skip !== delivery.sentSkip);
      if (this.#attempt && delivery.attempt === this.#attempt && !delivery.needsResend) continue;
      sends.push(
        this.#beginSend(delivery, skips, now, (endpoint, error) => {
          // A node checks the fee before it looks for the predecessor.
          if (!error || (error instanceof RpcError && error.kind === "PredecessorMissing"))
            run.answers.set(index, "payable");
          else if (slot.isRemoval && isInvalidVerdict(error)) run.answers.set(index, delivery);
          extendRun(run, endpoint);
        }),
      );
    }
    return [...sends, ...this.#collectCopies(retained, sendable, now)];
  }

  /** Resends without waiting for the timeout, because confirmations arrive only on the connection of a send. */
  handleDisconnection(endpoint: Endpoint): void {
    if (this.#attempt?.endpoint !== endpoint) return;
    this.#endAttempt();
    this.scheduleSends();
  }

  #beginSend(
    delivery: Delivery,
    skips: Transaction[],
    now: number,
    onAnswer: (endpoint: Endpoint, error?: JonquilError) => void,
  ): Send {
    const attempt = this.#attempt ?? this.#beginAttempt(this.reader.pool.selectEndpoint(this.#tried));
    const blockTime = this.reader.verifier.latestTime;
    if (delivery.attempt !== attempt) Object.assign(delivery, { attempt, sentAt: now });
    delivery.needsResend = false;
    delivery.sentSkip = skips[0];
    delivery.unansweredCount++;
    return {
      endpoint: attempt.endpoint,
      transactions: [...skips, delivery.transaction],
      onAccepted: () => {
        delivery.unansweredCount--;
        delivery.mayHaveSpread = true;
        delivery.recordAcceptance(attempt, blockTime);
        this.#working.add(attempt.endpoint);
        onAnswer(attempt.endpoint);
      },
      onError: (error, isRefusal) => {
        delivery.unansweredCount--;
        delivery.mayHaveSpread ||= !isRefusal;
        this.#handleError(delivery, attempt, error);
        onAnswer(attempt.endpoint, error);
        this.scheduleSends();
      },
    };
  }

  #handleError(delivery: Delivery, attempt: Attempt, error: JonquilError): void {
    const kind = error instanceof RpcError ? error.kind : "";
    if (kind === "" || isUnavailability(error)) this.#working.delete(attempt.endpoint);
    else {
      this.#working.add(attempt.endpoint);
      // A node that limits the rate of a resend still has the transaction.
      const isStillPending = kind === "RateLimited" && delivery.acceptingAttempt === attempt;
      if (delivery.attempt === attempt && !isStillPending) delivery.isAccepted = false;
    }
    if (error instanceof RpcError && FLOW_CONTROL_KINDS.includes(kind)) {
      if (attempt !== this.#attempt) return;
      if (kind === "RateLimited" && !delivery.isAccepted) delivery.limitingAttempt = attempt;
      delivery.needsResend = true;
      this.#pausedUntil =
        performance.now() + Math.min(Math.max(error.retryAfterMs, MIN_RESEND_DELAY_MS), MAX_RETRY_DELAY_MS);
      return;
    }
    if (attempt === this.#attempt) this.#endAttempt();
    delivery.recordFailure(attempt.endpoint, error);
  }

  /** Standbys get copies after the resend timeout, and at once if a removal would pass a rate-limited transaction. */
  #collectCopies(retained: Slot[], sendable: [Delivery, Transaction[]][], now: number): Send[] {
    const attempt = this.#attempt;
    if (!attempt) return [];
    const index = retained.findIndex(
      ({ isRemoval, submission }) => !isRemoval && submission?.limitingAttempt === attempt,
    );
    const isUrgent =
      index >= 0 && retained.findLastIndex((slot) => slot.isRemoval && slot.submission) > index;
    if (!isUrgent && attempt.overdueAt === undefined) return [];
    const intervalMs = isUrgent ? URGENT_COPY_INTERVAL_MS : this.reader.settings.resendTimeoutMs;
    if (
      !this.#copySender.addStandby(attempt.endpoint, now, intervalMs) &&
      attempt.resentAfter !== attempt.overdueAt
    ) {
      attempt.resentAfter = attempt.overdueAt;
      for (const [delivery] of sendable) delivery.needsResend = true;
    }
    // The oldest suffices to show a better endpoint, unless it is a removal, which may need a successor that can pay.
    // The confirmations of further copies would fill a link whose backlog has caused the timeout.
    const overdueCount = retained[0]?.isRemoval ? MAX_INVALID_RUN_LENGTH + 1 : 1;
    return this.#copySender.collectCopies(isUrgent ? sendable : sendable.slice(0, overdueCount), isUrgent);
  }

  /** Resends the first accepted transactions that an overdue removal waits for. Only that shows that they cannot pay. */
  #checkFees(retained: Slot[], now: number): void {
    const getAgeMs = (slot?: Slot) => now - (slot?.submission?.submittedAt ?? now);
    const index = retained.findLastIndex((slot) => slot.isRemoval && getAgeMs(slot) > MAX_REMOVAL_WAIT_MS);
    const intervalMs = Math.max(
      MIN_FEE_CHECK_INTERVAL_MS,
      this.reader.blockIntervalMs,
      getAgeMs(retained[index]) / 4,
    );
    if (index <= 0 || now < this.#feesCheckedAt + intervalMs) return;
    this.#feesCheckedAt = now;
    for (const { submission } of retained.slice(0, Math.min(index, MAX_FEE_CHECK_COUNT))) {
      if (submission?.isAccepted && submission.unansweredCount === 0) submission.needsResend = true;
    }
  }

  /**
   * The first timeout starts the copies, and the second one is a failure of the endpoint. No confirmation of an earlier
   * transaction restarts the first, because a faulty node could space those out.
   */
  #checkTimeout(oldest: Delivery, now: number): void {
    const attempt = this.#attempt;
    if (!attempt || oldest.attempt !== attempt) return;
    const waitMs = Math.min(
      now - Math.max(attempt.overdueAt ?? 0, Math.min(oldest.sentAt, attempt.expiredSentAt ?? now)),
      (this.reader.verifier.estimateChainTime() - oldest.transaction.validFrom) / 1000,
    );
    const minFactor = this.reader.pool.isCongested(attempt.endpoint) ? CONGESTED_TIMEOUT_FACTOR : 1;
    if (
      waitMs <
      this.reader.settings.resendTimeoutMs * Math.max(this.#timeoutFactor, minFactor) +
        this.reader.blockIntervalMs
    )
      return;
    this.#timeoutFactor = Math.min(2 * this.#timeoutFactor, MAX_TIMEOUT_FACTOR);
    this.#timedOutAt = now;
    if (attempt.overdueAt === undefined && this.#copySender.addStandby(attempt.endpoint, now, Infinity)) {
      attempt.overdueAt = now;
    } else {
      attempt.endpoint.beginSuspension();
      this.#endAttempt();
    }
  }

  #beginAttempt(endpoint: Endpoint): Attempt {
    this.#attempt = { endpoint, startedAt: performance.now(), suspensionCount: endpoint.suspensionCount };
    this.#pausedUntil = 0;
    this.#copySender.removeStandbys();
    // An earlier copy says nothing about this endpoint.
    for (const { submission } of this.order.slots) if (submission) submission.acceptingStandby = undefined;
    return this.#attempt;
  }

  #endAttempt(): void {
    this.#attempt = undefined;
    this.#pausedUntil = this.reader.pool.isExhausted(this.#tried) ? performance.now() + RETRY_DELAY_MS : 0;
  }

  #recordConfirmation(slot: Slot, delivery: Delivery): void {
    const [attempt, now] = [this.#attempt, performance.now()];
    this.order.recordConfirmation(slot, delivery.transaction);
    this.#expiryCount = 0;
    this.#feesCheckedAt = now;
    // A backlog keeps its longer timeout, or an honest node would get all of it again after each short one.
    if (delivery.submittedAt > this.#timedOutAt) this.#timeoutFactor = 1;
    this.#tried.clear();
    if (!attempt) return;
    const isOverdue = attempt.overdueAt !== undefined;
    const { acceptingStandby, confirmingEndpoint, copyCount } = delivery;
    let { endpoint } = attempt;
    // A standby that drops transactions accepts them too, so a proof counts first.
    const standby = copyCount > 0 && confirmingEndpoint !== endpoint ? confirmingEndpoint : acceptingStandby;
    if (standby && standby !== endpoint && (isOverdue || !delivery.isAccepted)) {
      if (isOverdue) endpoint.beginSuspension();
      endpoint = standby;
    } else {
      const preferred = this.reader.pool.selectEndpoint(new Set());
      const isDue =
        now - attempt.startedAt > MIN_ATTEMPT_DURATION_MS || preferred.recoveredAt > attempt.startedAt;
      if (isDue && preferred.suspendedUntil === undefined) endpoint = preferred;
    }
    if (endpoint !== attempt.endpoint) this.#beginAttempt(endpoint);
    this.#tried.add(endpoint);
    attempt.expiredSentAt = undefined;
    attempt.overdueAt = undefined;
  }

  #abandonBlockers(now: number): void {
    const { order } = this;
    this.#endWindows();
    for (const [slot, reason] of order.signSkip ? iterateOverdueSlots(order, now) : [])
      this.#abandonSlot(slot, reason);
    for (const [slot, reason] of iterateRefusedSlots(order, this.reader.pool.endpoints.length))
      this.#abandonSlot(slot, reason);
  }

  /** Without the margin, each transaction of a busy session would block the next one until that expires too. */
  #endWindows(): void {
    const { order } = this;
    const blockTime = this.reader.verifier.latestTime;
    if (blockTime === this.#checkedBlockTime) return;
    this.#checkedBlockTime = blockTime;
    const ended = order.slots.filter(
      (slot) => slot.expiresAt <= blockTime && !slot.isAbandoned && !slot.isConfirmed,
    );
    for (const slot of ended) this.#abandonSlot(slot, { kind: "ended", blockTime });
    const expired = ended.find((slot) => slot.submission && !order.findSuccessorId(slot))?.submission;
    if (!expired) return;
    // With windows below the timeout, no transaction stays the oldest for long enough.
    if (this.#attempt && expired.attempt === this.#attempt) this.#attempt.expiredSentAt ??= expired.sentAt;
    if (!order.signSkip || this.#working.size === 0) return;
    const marginMicros = computeMargin(this.#expiryCount++);
    for (const slot of order.listRetainedSlots()) {
      if (!this.#abandonSlot(slot, { kind: "margin", blockTime, marginMicros })) break;
    }
  }

  /**
   * Stops sending the transaction if `reason` permits that, and returns whether it is abandoned. One that a node may have
   * can have executed, or may still, so only the scanner can report its expiry.
   */
  #abandonSlot(slot: Slot, reason: AbandonmentReason): boolean {
    if (slot.isAbandoned) return true;
    const { submission, isRemoval, expiresAt } = slot;
    const newest = this.order.slots.findLast((other) => other.submission && isRetained(other));
    const state = {
      isRemoval,
      expiresAt,
      isSubmitted: submission !== undefined,
      isAccepted: submission?.isAccepted ?? false,
      hasSubmittedSuccessor: newest !== undefined && newest.validFrom > slot.validFrom,
    };
    if (!canAbandon(reason, state)) return false;
    slot.isAbandoned = true;
    if (!submission || submission.isSettled) return true;
    const isRefused = ["refused", "blocking"].includes(reason.kind) && submission.unansweredCount === 0;
    if (isRefused && submission.error && !submission.mayHaveSpread)
      submission.reportFailure("refused", submission.error);
    else void this.scanner.addSubmission(submission);
    return true;
  }
}

/** Records the blocking verdicts of `endpoint` that follow from `run.answers`. */
function extendRun(run: InvalidRun, endpoint: Endpoint): void {
  while (run.answers.get(run.length) instanceof Delivery) run.length++;
  if (run.length <= MAX_INVALID_RUN_LENGTH && run.answers.get(run.length) !== "payable") return;
  while (run.blockingCount < run.length) {
    const blocker = run.answers.get(run.blockingCount++) as Delivery;
    blocker.blockingFloors = (blocker.blockingFloors ?? new Map()).set(endpoint, run.floor);
  }
}
