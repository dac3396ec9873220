/** The two limits that keep a client from prolonging its own overload: on reads in flight, and on repeated calls. */

import { findPartitionPoint } from "../utilities.js";

interface Waiter {
  queuedAt: number;
  /** Returns false if the waiter has reached its deadline before. */
  endWait(): boolean;
}

/** Resolves to true when the waiter that it appends to `waiters` ends, or to false at `deadline`. */
function waitInQueue(waiters: Waiter[], deadline: number): Promise<boolean> {
  return new Promise((resolve) => {
    let isWaiting = true;
    const timer = setTimeout(
      () => {
        isWaiting = false;
        resolve(false);
      },
      Math.max(deadline - performance.now(), 0),
    );
    const endWait = () => {
      clearTimeout(timer);
      resolve(true);
      return isWaiting;
    };
    waiters.push({ queuedAt: performance.now(), endWait });
  });
}

const MIN_WINDOW = 32;
const MAX_WINDOW = 1024;
/** The window aims at a latency of its baseline times this factor, plus `MAX_QUEUE_DELAY_MS`. */
const LATENCY_FACTOR = 1.25;
const MAX_QUEUE_DELAY_MS = 50;
const SMOOTHING_FACTOR = 1 / 8;
/** During a backlog, the baseline is measured again after this many latencies, and at most once a second. */
const BASELINE_LIFETIME_FACTOR = 4;
const MIN_BASELINE_LIFETIME_MS = 1000;
const BASELINE_SAMPLE_COUNT = 16;
/** Below this latency, a measurement would delay the reads more than a wrong baseline does. */
const MAX_UNCHECKED_LATENCY_MS = 200;
/** Reads that have waited less go first, in their order. */
const MAX_RECENT_WAIT_MS = 200;
/** One permit in this many goes to the oldest read, which would otherwise starve beside a closed loop. */
const OLDEST_READ_PERIOD = 8;

/**
 * Limits the reads in flight to what the link and the process serve without a queue. The others wait here, where recent ones
 * go first: after a pause, new reads have their normal latency at once, and the backlog uses the spare capacity.
 */
export class ReadWindow {
  #size = MIN_WINDOW;
  #permitCount = 0;
  /** Lags behind `#permitCount` while the reads of a burst start. */
  #openCount = 0;
  #grantCount = 0;
  /** The moving averages of the reads in flight at the start of a read, and of its latency. */
  #meanOpenCount = 0;
  #latencyMs = 0;
  /** The latency with at most `MIN_WINDOW` reads in flight, which a smaller window cannot reduce. */
  #baselineMs = 0;
  #baselineExpiresAt = 0;
  /** Until this many further reads have measured the baseline, at most `MIN_WINDOW` are in flight. */
  #missingSampleCount = 0;
  /** The permits of earlier generations have been revoked. */
  #generation = 0;
  readonly #waiters: Waiter[] = [];

  get hasBacklog(): boolean {
    return this.#waiters.length > 0;
  }

  /** Returns the number of waiting reads, and how long the oldest has waited. */
  measureBacklog(): { length: number; waitMs: number } {
    const now = performance.now();
    return { length: this.#waiters.length, waitMs: now - (this.#waiters[0]?.queuedAt ?? now) };
  }

  get #hasFreePermit(): boolean {
    return this.#permitCount < (this.#missingSampleCount > 0 ? MIN_WINDOW : this.#size);
  }

  /** Returns `undefined` if `read` cannot start before `deadline`. */
  async runRead<T>(read: () => Promise<T>, deadline: number): Promise<T | undefined> {
    if (this.#hasFreePermit) this.#permitCount++;
    else if (!(await waitInQueue(this.#waiters, deadline))) return undefined;
    const [generation, startedAt, openCount, isSample] = [
      this.#generation,
      performance.now(),
      ++this.#openCount,
      this.#missingSampleCount > 0,
    ];
    try {
      return await read();
    } finally {
      if (generation === this.#generation) {
        this.#recordLatency(performance.now() - startedAt, openCount, isSample);
        this.#openCount--;
        this.#permitCount--;
        this.#grantPermits();
      }
    }
  }

  /** The open reads continue, but no longer count toward the window or its latency. */
  revokePermits(): void {
    this.#generation++;
    this.#permitCount -= this.#openCount;
    this.#openCount = 0;
    this.#grantPermits();
  }

  #grantPermits(): void {
    while (this.hasBacklog && this.#hasFreePermit) {
      const recentAt = performance.now() - MAX_RECENT_WAIT_MS;
      const recentIndex = findPartitionPoint(this.#waiters, ({ queuedAt }) => queuedAt < recentAt);
      const index =
        ++this.#grantCount % OLDEST_READ_PERIOD ? Math.min(recentIndex, this.#waiters.length - 1) : 0;
      if (this.#waiters.splice(index, 1)[0]?.endWait()) this.#permitCount++;
      else this.#grantCount--;
    }
  }

  #recordLatency(latencyMs: number, openCount: number, isSample: boolean): void {
    if (openCount <= MIN_WINDOW) this.#baselineMs += (latencyMs - this.#baselineMs) * SMOOTHING_FACTOR;
    if (isSample) this.#missingSampleCount = Math.max(this.#missingSampleCount - 1, 0);
    if (
      isSample ||
      !this.hasBacklog ||
      this.#size === MIN_WINDOW ||
      this.#latencyMs < MAX_UNCHECKED_LATENCY_MS
    ) {
      const lifetimeMs = Math.max(BASELINE_LIFETIME_FACTOR * this.#latencyMs, MIN_BASELINE_LIFETIME_MS);
      this.#baselineExpiresAt = performance.now() + lifetimeMs;
    } else if (performance.now() > this.#baselineExpiresAt) {
      // Other traffic may have inflated the baseline, and the queue of a larger window would then hide its end.
      this.#missingSampleCount = BASELINE_SAMPLE_COUNT;
    }
    if (isSample) return;
    this.#meanOpenCount += (openCount - this.#meanOpenCount) * SMOOTHING_FACTOR;
    this.#latencyMs += (latencyMs - this.#latencyMs) * SMOOTHING_FACTOR;
    this.#baselineMs = Math.min(this.#baselineMs, this.#latencyMs);
    // By Little's law, this is the observed throughput times the target latency.
    const targetMs = this.#baselineMs * LATENCY_FACTOR + MAX_QUEUE_DELAY_MS;
    const size = Math.floor((this.#meanOpenCount * targetMs) / Math.max(this.#latencyMs, 1));
    this.#size = Math.min(Math.max(size, MIN_WINDOW), MAX_WINDOW);
  }
}

const MAX_TOKEN_COUNT = 256;
const TOKENS_PER_SUCCESS = 0.1;
const REFILL_INTERVAL_MS = 100;

/** The token bucket of retries, hedges and probes. They are at most a tenth of the successes, plus ten a second. */
export class RetryBudget {
  #tokenCount = MAX_TOKEN_COUNT;
  #refilledAt = performance.now();
  #timer?: ReturnType<typeof setTimeout>;
  readonly #waiters: Waiter[] = [];

  /** Returns false if no token is free before `deadline`. */
  async waitForToken(deadline: number): Promise<boolean> {
    const waiting = waitInQueue(this.#waiters, deadline);
    this.#addTokens(0);
    return waiting;
  }

  /** Optional calls leave half of the bucket to the retries. */
  takeSpareTokens(count: number): boolean {
    this.#addTokens(0);
    if (this.#tokenCount < MAX_TOKEN_COUNT / 2) return false;
    this.chargeTokens(count);
    return true;
  }

  /** For calls that have a schedule of their own, which must not wait. */
  chargeTokens(count: number): void {
    this.#tokenCount = Math.max(this.#tokenCount - count, 0);
  }

  /** A retry that has succeeded gets its token back, so a failover to a healthy endpoint never runs out. */
  recordSuccess(hadToken: boolean): void {
    this.#addTokens(TOKENS_PER_SUCCESS + Number(hadToken));
  }

  releaseWaiters(): void {
    for (const waiter of this.#waiters.splice(0)) waiter.endWait();
  }

  #addTokens(count: number): void {
    const now = performance.now();
    const refillCount = (now - this.#refilledAt) / REFILL_INTERVAL_MS;
    this.#tokenCount = Math.min(this.#tokenCount + count + refillCount, MAX_TOKEN_COUNT);
    this.#refilledAt = now;
    while (this.#waiters.length > 0 && this.#tokenCount >= 1)
      if (this.#waiters.shift()?.endWait()) this.#tokenCount--;
    clearTimeout(this.#timer);
    if (this.#waiters.length > 0) this.#timer = setTimeout(() => this.#addTokens(0), REFILL_INTERVAL_MS);
  }
}
