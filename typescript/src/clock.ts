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
export const MAX_LEAD_CHANGE_US = 1_000_000;
/** A capped time needs a header that is this new, because the block time jumps when validators correct their clocks. */
const MAX_HEADER_AGE_US = 2_000_000;

export function readClocks(): ClockReading {
  return { monotonic: Math.floor(performance.now() * 1000), systemTime: Date.now() * 1000 };
}

/** Slows the monotonic clock by 0.1%, so that the estimate stays a lower bound although that clock drifts. */
function scaleTime(monotonic: number): number {
  return monotonic - Math.floor(monotonic / 1000);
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

  /** The chain has just advanced, so the present lead is an error of the system clock, and no stall. */
  recordProgress(reading: ClockReading): void {
    this.#verifiedLead = this.computeLead(reading);
  }

  /** Returns by how much the system clock exceeds the estimate, which is `Infinity` before the first header. */
  computeLead({ monotonic, systemTime }: ClockReading): number {
    return systemTime - (this.#offset + scaleTime(monotonic));
  }

  isVerified(reading: ClockReading): boolean {
    const hasNewHeader = reading.monotonic - this.#newestHeader.monotonic <= MAX_HEADER_AGE_US;
    return this.#isLeadVerified(reading) && (hasNewHeader || this.computeLead(reading) <= MAX_LEAD_US);
  }

  #isLeadVerified(reading: ClockReading): boolean {
    const lead = this.computeLead(reading);
    return lead <= MAX_LEAD_US || Math.abs(lead - this.#verifiedLead) <= MAX_LEAD_CHANGE_US;
  }

  /** Returns the system time, less what a verified lead exceeds `MAX_LEAD_US` by. */
  computeTime(reading = readClocks()): number {
    const excess = this.#isLeadVerified(reading) ? this.computeLead(reading) - MAX_LEAD_US : 0;
    return reading.systemTime - Math.max(excess, 0);
  }

  /** With `hasClient`, `reading` must be verified. Without, the system clock counts as the chain's time. */
  reserveValidFrom(reading: ClockReading, hasClient: boolean): number {
    const time = hasClient ? this.computeTime(reading) : reading.systemTime;
    const estimate = reading.systemTime - (hasClient ? this.computeLead(reading) : 0);
    // Only a signing without a client can have exceeded the estimate.
    const minValidFrom = this.#lastValidFrom <= estimate ? this.#lastValidFrom + 1 : 0;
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
