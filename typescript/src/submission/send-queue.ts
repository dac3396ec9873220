/**
 * Sends the transactions of one session, or one version 1 transaction, in order to one endpoint at a time. After a
 * failure or a timeout, it sends all unresolved ones to the next endpoint.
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
import { type Attempt, Delivery, isInvalidVerdict } from "./delivery.js";
import type { ExpiryScanner } from "./expiry.js";
import { isRetained, SessionOrder, type Slot } from "./session-order.js";

/** One transaction on its way to a node. Exactly one of the callbacks is called. */
export interface Send {
  endpoint: Endpoint;
  /** The skip, if one is needed, and then the transaction. */
  transactions: Transaction[];
  onAccepted(): void;
  /** `isRefusal` says that the node has not taken the transaction. */
  onError(error: JonquilError, isRefusal: boolean): void;
}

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
/** The block time is polled once the oldest transaction has been submitted and valid for this long. */
const OVERDUE_AGE_MS = 1000;
const MIN_FEE_CHECK_INTERVAL_MS = 100;
const MAX_FEE_CHECK_COUNT = 64;
/** No successor can follow a longer run of invalid removals, so it blocks without one. It may not fit in one call either. */
const MAX_INVALID_RUN_LENGTH = 32;
/** The same node accepts the transaction after a pause. */
const FLOW_CONTROL_KINDS = ["RateLimited", "PredecessorMissing"];
/** A rate limit causes no failover to an endpoint whose last error is this recent. That bounds the load if all refuse. */
const MIN_ERROR_AGE_MS = 1000;
/** A removal waits this long for a rate limit to end. The rest of `MAX_REMOVAL_WAIT_MS` is for the next endpoint. */
const RATE_LIMIT_FAILOVER_DELAY_MS = MAX_REMOVAL_WAIT_MS / 2;
/** An answered probe is repeated at this age, because the endpoint may have stopped since. */
const MAX_PROBE_AGE_MS = 1000;

export class SendQueue {
  readonly order = new SessionOrder();
  readonly #tried = new Set<Endpoint>();
  /** The endpoints whose last reply was no timeout or unavailability. */
  readonly #working = new Set<Endpoint>();
  /** When each endpoint last failed or refused a send. */
  readonly #errorTimes = new Map<Endpoint, number>();
  /** When each endpoint answered its last probe, or `Infinity` while that is pending. */
  readonly #probeAnswerTimes = new Map<Endpoint, number>();
  #attempt?: Attempt;
  #pausedUntil = 0;
  /** A rate limit has caused a failover since the last confirmation, so the next round of attempts needs no pause. */
  #hasLeftRateLimit = false;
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
  ) {}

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
    this.#leaveRateLimitedEndpoint(retained, now);
    for (const [index, slot] of retained.slice(0, MAX_UNCONFIRMED_COUNT).entries()) {
      const delivery = slot.submission;
      if (delivery && index === 0) this.#checkTimeout(delivery, now);
      if (!delivery) break;
      const skips = this.order.getSkips(slot, this.scheduleSends);
      if (!skips) break;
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
    return sends;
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
    this.#attempt ??= { endpoint: this.reader.pool.selectEndpoint(this.#tried) };
    const [attempt, blockTime] = [this.#attempt, this.reader.verifier.latestTime];
    if (delivery.attempt !== attempt) Object.assign(delivery, { attempt, sentAt: now });
    attempt.isRateLimited = false;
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
    this.#errorTimes.set(attempt.endpoint, performance.now());
    if (kind === "" || isUnavailability(error)) this.#working.delete(attempt.endpoint);
    else {
      this.#working.add(attempt.endpoint);
      // A node that limits the rate of a resend still has the transaction.
      const isStillPending = kind === "RateLimited" && delivery.acceptingAttempt === attempt;
      if (delivery.attempt === attempt && !isStillPending) delivery.isAccepted = false;
    }
    if (error instanceof RpcError && FLOW_CONTROL_KINDS.includes(kind)) {
      if (attempt !== this.#attempt) return;
      attempt.isRateLimited ||= kind === "RateLimited";
      delivery.needsResend = true;
      this.#pausedUntil =
        performance.now() + Math.min(Math.max(error.retryAfterMs, MIN_RESEND_DELAY_MS), MAX_RETRY_DELAY_MS);
      return;
    }
    if (attempt === this.#attempt) this.#endAttempt();
    delivery.recordFailure(attempt.endpoint, error);
  }

  /** Fails over instead of pausing if a removal would pass an unaccepted transaction, which another endpoint may take. */
  #leaveRateLimitedEndpoint(retained: Slot[], now: number): void {
    if (!this.#attempt?.isRateLimited) return;
    const index = retained.findIndex((slot) => !slot.isRemoval && slot.submission?.isAccepted === false);
    const removals = retained.slice(index).flatMap((slot) => (slot.isRemoval && slot.submission) || []);
    if (index < 0 || removals.length === 0) return;
    // A failover restarts the resend timeout, so without a confirmation none returns to a tried endpoint.
    const excluded = new Set(this.#tried);
    for (const [endpoint, time] of this.#errorTimes)
      if (now - time < MIN_ERROR_AGE_MS) excluded.add(endpoint);
    for (const endpoint of this.reader.pool.endpoints)
      if (!excluded.has(endpoint) && !this.#probeStandby(endpoint, now)) excluded.add(endpoint);
    if (removals.every(({ submittedAt }) => now - submittedAt < RATE_LIMIT_FAILOVER_DELAY_MS)) return;
    if (this.reader.pool.isExhausted(excluded)) return;
    const endpoint = this.reader.pool.selectEndpoint(excluded);
    if (endpoint.suspendedUntil !== undefined) return;
    // If the standby fails, the session returns instead of trying an endpoint that is excluded here.
    for (const it of [...excluded, endpoint]) this.#tried.add(it);
    this.#attempt = { endpoint };
    this.#hasLeftRateLimit = true;
    this.#pausedUntil = 0;
  }

  /** Returns whether `endpoint` has answered a probe within `MAX_PROBE_AGE_MS`. If not, starts one unless one is pending. */
  #probeStandby(endpoint: Endpoint, now: number): boolean {
    const answeredAt = this.#probeAnswerTimes.get(endpoint) ?? -Infinity;
    if (now - answeredAt < MAX_PROBE_AGE_MS) return answeredAt !== Infinity;
    this.#probeAnswerTimes.set(endpoint, Infinity);
    endpoint.callMethod("getBlock", {}).then(
      () => this.#probeAnswerTimes.set(endpoint, performance.now()),
      () => {
        this.#probeAnswerTimes.delete(endpoint);
        this.#errorTimes.set(endpoint, performance.now());
      },
    );
    return false;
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

  /** No confirmation of an earlier transaction restarts this timeout, because a faulty node could space those out. */
  #checkTimeout(oldest: Delivery, now: number): void {
    if (!this.#attempt || oldest.attempt !== this.#attempt) return;
    const waitMs = Math.min(
      now - Math.min(oldest.sentAt, this.#attempt.expiredSentAt ?? now),
      (this.reader.verifier.estimateChainTime() - oldest.transaction.validFrom) / 1000,
    );
    if (waitMs < this.reader.settings.resendTimeoutMs * this.#timeoutFactor + this.reader.blockIntervalMs)
      return;
    this.#attempt.endpoint.beginSuspension();
    this.#timeoutFactor = Math.min(2 * this.#timeoutFactor, MAX_TIMEOUT_FACTOR);
    this.#timedOutAt = now;
    this.#endAttempt();
  }

  #endAttempt(): void {
    const [now, isExhausted] = [performance.now(), this.reader.pool.isExhausted(this.#tried)];
    // A disconnection counts too, so that `MIN_ERROR_AGE_MS` bounds the rounds without a pause.
    if (this.#attempt && this.#hasLeftRateLimit) this.#errorTimes.set(this.#attempt.endpoint, now);
    this.#attempt = undefined;
    this.#pausedUntil = isExhausted && !this.#hasLeftRateLimit ? now + RETRY_DELAY_MS : 0;
    if (isExhausted) this.#hasLeftRateLimit = false;
  }

  #recordConfirmation(slot: Slot, delivery: Delivery): void {
    this.order.recordConfirmation(slot, delivery.transaction);
    this.#expiryCount = 0;
    this.#feesCheckedAt = performance.now();
    // A backlog keeps its longer timeout, or an honest node would get all of it again after each short one.
    if (delivery.submittedAt > this.#timedOutAt) this.#timeoutFactor = 1;
    this.#tried.clear();
    this.#hasLeftRateLimit = false;
    if (!this.#attempt) return;
    this.#tried.add(this.#attempt.endpoint);
    this.#attempt.expiredSentAt = undefined;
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
