/**
 * The signing time of one process on one chain. A cancel voids the orders with a lower `validFrom` in any session, so a
 * default `validFrom` never decreases, and never leads the chain. All times are in microseconds.
 */

import type { Hash } from "./formats/borsh.js";

/** One reading of both local clocks. */
export interface ClockReading {
  monotonic: number;
  systemTime: number;
}

/** A default window starts this long before the signing time. */
export const CLOCK_SKEW_ALLOWANCE_US = 5_000_000;
/** The signing time exceeds the estimate of the chain's time by at most this. */
const MAX_LEAD_US = 2_000_000;
/** A step of the system clock, a suspension or 17 minutes of drift change the lead by more. */
const MAX_LEAD_CHANGE_US = 1_000_000;
/** A capped time needs a header that is this new, because the block time jumps when validators correct their clocks. */
const MAX_HEADER_AGE_US = 2_000_000;

export function readClocks(): ClockReading {
  return { monotonic: Math.floor(performance.now() * 1000), systemTime: Date.now() * 1000 };
}

/** Slows the monotonic clock by 0.1%, so that the estimate stays a lower bound although that clock drifts. */
function scaleTime(monotonic: number): number {
  return monotonic - Math.floor(monotonic / 1000);
}

/** Returns how many heights above the committed one may be in flight. */
export function computeHeightWindow(blockInterval: number): number {
  return Math.min(Math.max(Math.ceil(500_000 / blockInterval), 2), 12);
}

/** A read barrier that a node has passed: no block above `height` was committed at this reading of the clocks. */
export interface PassedBarrier extends ClockReading {
  height: number;
  blockInterval: number;
}

/** The age of the barrier bounds the error of the estimate, so a stall after its start needs another barrier. */
export function isBarrierExpired(barrier: PassedBarrier, monotonic: number): boolean {
  const blockCount = computeHeightWindow(barrier.blockInterval) + 1;
  return monotonic - barrier.monotonic > MAX_LEAD_US + blockCount * barrier.blockInterval;
}

/**
 * Whether `block` was proposed after the start of `barrier`, and yet has an earlier time. A new height alone proves
 * nothing: a lagging node delivers old blocks at the chain's rate, and those in flight before a stall commit after it.
 */
export function provesFastClock(
  barrier: PassedBarrier,
  block: { height: number; time: number },
  monotonic: number,
): boolean {
  return (
    block.height - barrier.height > computeHeightWindow(barrier.blockInterval) &&
    block.time < barrier.systemTime &&
    !isBarrierExpired(barrier, monotonic)
  );
}

export class ChainClock {
  /** The estimate of the chain's time is this plus the scaled monotonic time. */
  #offset = -Infinity;
  #verifiedLead = Number.NaN;
  #lastValidFrom = 0;
  #newestHeader = { blockTime: -Infinity, monotonic: -Infinity };

  recordHeader(blockTime: number, monotonic: number): void {
    this.#offset = Math.max(this.#offset, blockTime - scaleTime(monotonic));
    if (blockTime > this.#newestHeader.blockTime) this.#newestHeader = { blockTime, monotonic };
  }

  /** Declares the present lead an error of the system clock. Only `provesFastClock` justifies that. */
  recordFastClock(reading: ClockReading): void {
    this.#verifiedLead = this.#computeLead(reading);
  }

  /** Returns by how much the system clock exceeds the estimate, which is `Infinity` before the first header. */
  #computeLead({ monotonic, systemTime }: ClockReading): number {
    return systemTime - (this.#offset + scaleTime(monotonic));
  }

  isVerified(reading: ClockReading): boolean {
    const hasNewHeader = reading.monotonic - this.#newestHeader.monotonic <= MAX_HEADER_AGE_US;
    return this.#isLeadVerified(reading) && (hasNewHeader || this.#computeLead(reading) <= MAX_LEAD_US);
  }

  #isLeadVerified(reading: ClockReading): boolean {
    const lead = this.#computeLead(reading);
    return lead <= MAX_LEAD_US || Math.abs(lead - this.#verifiedLead) <= MAX_LEAD_CHANGE_US;
  }

  /** Returns the system time, less what a verified lead exceeds `MAX_LEAD_US` by. */
  computeTime(reading = readClocks()): number {
    const excess = this.#isLeadVerified(reading) ? this.#computeLead(reading) - MAX_LEAD_US : 0;
    return reading.systemTime - Math.max(excess, 0);
  }

  /** With `hasClient`, `reading` must be verified. Without, the system clock counts as the chain's time. */
  reserveValidFrom(reading: ClockReading, hasClient: boolean): number {
    const time = hasClient ? this.computeTime(reading) : reading.systemTime;
    const estimate = reading.systemTime - (hasClient ? this.#computeLead(reading) : 0);
    // Only a signing without a client, before a step back of the system clock, can have exceeded both.
    const minValidFrom =
      this.#lastValidFrom <= Math.max(estimate, reading.systemTime) ? this.#lastValidFrom + 1 : 0;
    this.#lastValidFrom = Math.max(time - CLOCK_SKEW_ALLOWANCE_US, minValidFrom);
    return this.#lastValidFrom;
  }
}

/** A client, which resolves `verifyClock` once its headers have verified the clock. */
export interface TimeSource {
  verifyClock(): Promise<void>;
}

/** The `ChainClock` that all clients and signers of a process share, with the signings that wait for it. */
export class SharedClock extends ChainClock {
  static readonly #clocks = new Map<Hash, SharedClock>();
  readonly openClients = new Set<TimeSource>();
  readonly #waitingActions = new Set<(reading: ClockReading) => void>();

  static getClock(chainId: Hash): SharedClock {
    const clock = SharedClock.#clocks.get(chainId.toLowerCase()) ?? new SharedClock();
    SharedClock.#clocks.set(chainId.toLowerCase(), clock);
    return clock;
  }

  get hasWaitingActions(): boolean {
    return this.#waitingActions.size > 0;
  }

  /** Runs `action` with a verified reading, at once if possible. Actions run in the order of the calls. */
  runWhenVerified<T>(sources: TimeSource[], action: (reading: ClockReading) => T): Promise<T> {
    return new Promise((resolve, reject) => {
      const runAction = (reading: ClockReading) => {
        try {
          resolve(action(reading));
        } catch (error) {
          reject(error);
        }
      };
      const runOrPoll = () => {
        const reading = readClocks();
        if (this.isVerified(reading)) {
          for (const run of this.#waitingActions) if (this.#waitingActions.delete(run)) run(reading);
        } else if (this.#waitingActions.has(runAction)) {
          Promise.any(sources.map((source) => source.verifyClock())).then(runOrPoll, ({ errors }) => {
            this.#waitingActions.delete(runAction);
            reject(errors[0]);
          });
        }
      };
      this.#waitingActions.add(runAction);
      runOrPoll();
    });
  }
}
