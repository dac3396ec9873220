/** Verified reads with failover, on which the client, its streams and its submissions are built. */

import { decodeBase64 } from "#bytes";
import {
  computeHeightWindow,
  isBarrierExpired,
  type PassedBarrier,
  provesFastClock,
  readClocks,
  SharedClock,
} from "./clock.js";
import { assertVerified, isFatalError, NoResponseError, RpcError, UnverifiedClockError } from "./errors.js";
import type { Hash } from "./formats/borsh.js";
import type { BlockHeader } from "./formats/consensus.js";
import type { Settings } from "./options.js";
import type { Query, StateView } from "./queries.js";
import type { Connection } from "./transport/connection.js";
import { BULK_TIMEOUT_FACTOR, type Endpoint } from "./transport/endpoint.js";
import { EndpointPool, RETRY_DELAY_MS } from "./transport/pool.js";
import { checkInteger, raceTimeout, SharedTasks, sleepFor } from "./utilities.js";
import { Committee, computeChainId } from "./verification/committee.js";
import { type Confirmation, type ConfirmationBatch, verifyReceipts } from "./verification/confirmation.js";
import { type ProvenTopic, verifyTransactionIds } from "./verification/merkle.js";
import { verifyRanges } from "./verification/state.js";
import { type CertifiedAnswer, type Verified, Verifier } from "./verification/verifier.js";

const HEADER_POLL_INTERVAL_MS = 100;
/** Without spare tokens, the endpoints are polled at one for each of these intervals, and at most once a second. */
const TIP_POLL_INTERVAL_MS = 100;
const MIN_TIP_POLL_INTERVAL_MS = 1000;
/** Exceeds the default `maxBlockAgeMs` at the longest block interval, so it applies only to a larger one. */
const MAX_FINALITY_WAIT_MS = 16_000;
/** The share of `requestTimeoutMs` for which a lookup waits for an endpoint whose last one has timed out. */
const SILENT_WAIT_FACTOR = 0.25;
/** A node that lacks a height may be stuck if its latest block is older than this plus the block interval. */
const MAX_TIP_AGE_MS = 1000;
/** A node waits this long for `minHeight` before it answers `NodeBehind`. */
const NODE_HEIGHT_WAIT_MS = 500;
/** A signing waits this long for the preferred endpoint before it asks all, and for a suspended one. */
const CLOCK_HEDGE_DELAY_MS = 250;

export interface StateResult extends CertifiedAnswer {
  proof: string;
}

export interface TransactionResult {
  status: string;
  height: number;
  confirmation?: ConfirmationBatch;
  transaction?: string;
  charges?: ProvenTopic;
}

interface HeightAtTimeResult {
  block?: CertifiedAnswer;
  nextBlock?: CertifiedAnswer;
}

export class Reader {
  readonly chainId: Hash;
  readonly pool: EndpointPool;
  readonly verifier: Verifier;
  readonly clock: SharedClock;
  readonly #polls = new SharedTasks<"tips" | "clock", void>();
  readonly #headerPolls = new SharedTasks<undefined, BlockHeader>();
  readonly #tipRequests = new SharedTasks<Endpoint, BlockHeader>();
  #tipsPolledAt = -Infinity;
  #headerPolledAt = -Infinity;
  /** The endpoints whose lookup has timed out, and that have answered none since. */
  readonly #silentEndpoints = new Set<Endpoint>();

  constructor(readonly settings: Settings) {
    const { genesis, checkpoint } = settings;
    this.chainId = computeChainId(genesis);
    this.clock = SharedClock.getClock(this.chainId);
    this.pool = new EndpointPool(
      settings,
      async (endpoint) => !this.isBehind(await this.#fetchTip(endpoint)),
      (endpoint) => this.#isStuck(endpoint),
      () => this.verifier.highestHeight,
    );
    const trusted = checkpoint
      ? Committee.fromCheckpoint(genesis, checkpoint)
      : Committee.fromGenesis(genesis);
    this.verifier = new Verifier(trusted, this.pool, this.clock);
  }

  get blockIntervalMs(): number {
    return this.verifier.committee.blockIntervalUs / 1000;
  }

  isOutdated(header: BlockHeader, maxAgeMs = this.settings.maxBlockAgeMs): boolean {
    return Date.now() - header.time / 1000 > maxAgeMs + this.blockIntervalMs;
  }

  /**
   * Whether the node of `tip` must be suspended. That only replaces the connection of a single endpoint, so it needs no proof.
   * The `latencyMs` of the answer does not count, because a pause or a backlog of the client may have caused it.
   */
  isBehind(tip: BlockHeader, latencyMs = 0): boolean {
    const maxAgeMs = this.settings.maxBlockAgeMs + latencyMs;
    if (this.pool.endpoints.length === 1) return this.isOutdated(tip, maxAgeMs);
    return (this.verifier.estimateChainTime() - tip.time) / 1000 > maxAgeMs + this.blockIntervalMs;
  }

  /** Runs a read of the latest block or state. It repeats an outdated one if another endpoint proves a later block. */
  async readLatest<T>(
    read: (endpoint: Endpoint, minHeight: number) => Promise<Verified<T>>,
    firstEndpoint?: Endpoint,
  ): Promise<Verified<T>> {
    let source: Endpoint | undefined;
    const readFromEndpoint = async (endpoint: Endpoint) => {
      const startedAt = performance.now();
      const answer = await read(endpoint, this.verifier.highestHeight);
      if (this.isBehind(answer.header, performance.now() - startedAt)) endpoint.beginSuspension();
      source = endpoint;
      return answer;
    };
    const answer = await this.pool.tryEndpoints(readFromEndpoint, firstEndpoint);
    if (!this.isOutdated(answer.header)) return answer;
    const tipPoll = this.startTipPoll();
    const wasBehind = this.isBehind(answer.header);
    await tipPoll;
    if (!wasBehind && this.isBehind(answer.header)) source?.beginSuspension();
    return this.verifier.highestHeight > answer.header.height
      ? this.pool.tryEndpoints(readFromEndpoint)
      : answer;
  }

  /** Returns the poll in progress, or starts one if the budget allows. */
  startTipPoll(): Promise<void> {
    return this.#polls.joinTask("tips", async () => {
      const { budget, endpoints } = this.pool;
      const intervalMs = Math.max(MIN_TIP_POLL_INTERVAL_MS, TIP_POLL_INTERVAL_MS * endpoints.length);
      if (!budget.takeSpareTokens(endpoints.length) && performance.now() < this.#tipsPolledAt + intervalMs)
        return;
      this.#tipsPolledAt = performance.now();
      await this.#pollTips();
    });
  }

  /** Returns the latest header to all loops that wait for a block, with one read per `HEADER_POLL_INTERVAL_MS`. */
  pollLatestHeader(): Promise<BlockHeader> {
    return this.#headerPolls.joinTask(undefined, async () => {
      await sleepFor(this.#headerPolledAt + HEADER_POLL_INTERVAL_MS - performance.now());
      this.#headerPolledAt = performance.now();
      return this.getLatestHeader();
    });
  }

  /** Polls until a block is recent by the system clock, or proves that this clock is fast. */
  verifyClock(): Promise<void> {
    return this.#polls.joinTask("clock", () => this.#pollClock());
  }

  async #pollClock(): Promise<void> {
    const { clock, pool, verifier } = this;
    const isVerified = () => clock.isVerified(readClocks());
    let cause: unknown;
    // A barrier is the claim of one node, so it counts only once every endpoint has answered or failed, and from the
    // highest of their first answers on.
    let [initialHeight, hasAllAnswers, hasEnded] = [0, false, false];
    const recordError = (endpoint: Endpoint, error: unknown) => {
      if (isFatalError(error)) throw error;
      cause = endpoint.reportError(error);
    };
    const pollTip = async (endpoint: Endpoint) => {
      try {
        const tip = await this.#fetchTipOfAnyBackend(endpoint);
        initialHeight = Math.max(initialHeight, tip.height);
        if (this.isBehind(tip)) endpoint.beginSuspension();
      } catch (error) {
        recordError(endpoint, error);
      }
      return isVerified() || undefined;
    };
    const preferred = pool.selectEndpoint(new Set());
    const firstPoll = pollTip(preferred);
    if (await raceTimeout(firstPoll, CLOCK_HEDGE_DELAY_MS)) return;
    const waitForTimeout = async (polls: Promise<unknown>) => {
      await pool.askAllEndpoints((endpoint) => {
        const poll = endpoint === preferred ? firstPoll : pollTip(endpoint);
        return endpoint.suspendedUntil === undefined ? poll : raceTimeout(poll, CLOCK_HEDGE_DELAY_MS);
      });
      hasAllAnswers = true;
      const blockCount = computeHeightWindow(verifier.committee.blockIntervalUs) + 2;
      const maxWaitMs = this.settings.requestTimeoutMs + blockCount * this.blockIntervalMs;
      return isVerified() || raceTimeout(polls, maxWaitMs);
    };
    const pollUntilVerified = async (endpoint: Endpoint) => {
      let barrier: PassedBarrier | undefined;
      while (!hasEnded && !isVerified()) {
        const startedAt = performance.now();
        try {
          const tip = await this.#fetchTip(endpoint, 0);
          const reading = readClocks();
          if (isVerified()) break;
          if (
            barrier?.blockInterval !== verifier.committee.blockIntervalUs ||
            isBarrierExpired(barrier, reading.monotonic)
          )
            barrier = await this.#passBarrier(endpoint);
          else if (hasAllAnswers) {
            barrier.height = Math.max(barrier.height, initialHeight);
            if (provesFastClock(barrier, tip, reading.monotonic)) clock.recordFastClock(reading);
          }
        } catch (error) {
          recordError(endpoint, error);
        }
        if (!isVerified()) await sleepFor(startedAt + RETRY_DELAY_MS - performance.now());
      }
      return true;
    };
    const polls = pool.askAllEndpoints(pollUntilVerified);
    const isComplete = await Promise.race([polls, waitForTimeout(polls)]).finally(() => {
      hasEnded = true;
    });
    if (isComplete) return;
    const reason = cause instanceof Error ? `; the last error is ${cause.message}` : "";
    throw new UnverifiedClockError(
      `the signing time is unverified, because no endpoint has shown a recent block, or proven that the system clock is fast${reason}`,
      { cause },
    );
  }

  /** A node answers `unknown` only after a read barrier, so this looks up an ID that no transaction has. */
  async #passBarrier(endpoint: Endpoint): Promise<PassedBarrier | undefined> {
    const [reading, blockInterval] = [readClocks(), this.verifier.committee.blockIntervalUs];
    const params = { id: "0".repeat(64), validFrom: reading.systemTime };
    const result = await endpoint.callMethod<TransactionResult>("getTransaction", params);
    const height = Math.max(result.height, this.verifier.highestHeight);
    return result.status === "unknown" ? { ...reading, height, blockInterval } : undefined;
  }

  /** Raises `highestHeight`. It waits until an endpoint proves a recent block, or all have answered or failed. */
  #pollTips(): Promise<void> {
    return new Promise((resolve, reject) => {
      const pollEndpoint = (endpoint: Endpoint) =>
        this.#fetchTipOfAnyBackend(endpoint).then(
          (header) => this.isOutdated(header) || resolve(),
          (error) => isFatalError(error) && reject(error),
        );
      void Promise.all(this.pool.endpoints.map(pollEndpoint)).then(() => resolve());
    });
  }

  /** If only the local clock calls the tip outdated, another backend of a load balancer may prove that it is. */
  #fetchTipOfAnyBackend(endpoint: Endpoint): Promise<BlockHeader> {
    return this.#tipRequests.joinTask(endpoint, async () => {
      const tip = await this.#fetchTip(endpoint);
      if (!this.isOutdated(tip) || this.isBehind(tip)) return tip;
      let trialTip = tip;
      await endpoint.tryOtherBackend(async (trial) => {
        trialTip = await this.#fetchTrialTip(endpoint, trial);
        return !this.isOutdated(trialTip) && this.isBehind(tip);
      });
      return trialTip;
    });
  }

  async #fetchTip(endpoint: Endpoint, minHeight = this.verifier.highestHeight): Promise<BlockHeader> {
    return this.verifier.verifyHeader(
      await endpoint.callMethod("getBlock", { minHeight }),
      endpoint,
      minHeight,
    );
  }

  /** The local clock may be ahead by `maxBlockAgeMs`, so a younger block counts only if no further one follows. */
  async #isStuck(endpoint: Endpoint): Promise<boolean> {
    const tip = await this.#fetchTip(endpoint);
    if (this.isBehind(tip)) return true;
    if (!this.isOutdated(tip, MAX_TIP_AGE_MS) || (await this.#leaveLaggingBackend(endpoint))) return false;
    if (2 * this.blockIntervalMs > NODE_HEIGHT_WAIT_MS) return false;
    try {
      await this.#fetchTip(endpoint, tip.height + 1);
      return false;
    } catch (error) {
      if (error instanceof RpcError && error.kind === "NodeBehind") return true;
      throw error;
    }
  }

  /** Returns whether another backend has proven a lag. The present one is asked last, so no node is ahead of itself. */
  async #leaveLaggingBackend(endpoint: Endpoint): Promise<boolean> {
    let isLagging = false;
    const compareTips = async (trial: Connection) => {
      const trialTip = await this.#fetchTrialTip(endpoint, trial);
      isLagging = (trialTip.time - (await this.#fetchTip(endpoint, 0)).time) / 1000 > MAX_TIP_AGE_MS;
      return isLagging;
    };
    // A failed trial is no fault of the present backend.
    await endpoint
      .tryOtherBackend(compareTips)
      .catch((error) => isFatalError(error) && Promise.reject(error));
    return isLagging;
  }

  async #fetchTrialTip(endpoint: Endpoint, trial: Connection): Promise<BlockHeader> {
    const answer = await trial.callMethod<CertifiedAnswer>("getBlock", {}, this.settings.requestTimeoutMs);
    return this.verifier.verifyHeader(answer, endpoint);
  }

  async getLatestHeader(firstEndpoint?: Endpoint): Promise<BlockHeader> {
    const answer = await this.readLatest(
      async (endpoint) => ({
        header: await this.#fetchTip(endpoint),
        value: undefined,
      }),
      firstEndpoint,
    );
    return answer.header;
  }

  /** Returns the committee of the block after the latest one. */
  async getNextCommittee(): Promise<Verified<Committee>> {
    const { pool, verifier } = this;
    for (;;) {
      const header = await this.getLatestHeader();
      await pool.tryEndpoints((endpoint) => verifier.fetchChanges(endpoint));
      // `header` may end its epoch, whose proof one node can withhold. A later block would need that proof.
      const isDecided = () =>
        verifier.highestHeight > header.height || verifier.committee.firstHeight > header.height;
      if (!isDecided() && pool.endpoints.length > 1) {
        await pool.askAllEndpoints(async (endpoint) => {
          await verifier.fetchChanges(endpoint);
          if (!isDecided()) await this.#fetchTip(endpoint, header.height + 1);
          return isDecided() || undefined;
        });
      }
      if (verifier.committee.firstHeight <= header.height + 1) return { header, value: verifier.committee };
    }
  }

  getHeader(height: number): Promise<BlockHeader> {
    return this.pool.tryEndpoints(async (endpoint) => {
      const result = await endpoint.callMethod<CertifiedAnswer>("getBlock", { height, minHeight: height });
      return this.verifier.verifyHeader({ ...result, height }, endpoint);
    });
  }

  getTransactionIds(height: number, firstEndpoint?: Endpoint): Promise<Verified<Hash[]>> {
    const params = { height, minHeight: height, detail: "transactionIds" };
    return this.pool.tryEndpoints(async (endpoint) => {
      const result = await endpoint.callMethod<CertifiedAnswer & { transactionIds: string[] }>(
        "getBlock",
        params,
        BULK_TIMEOUT_FACTOR,
      );
      const header = await this.verifier.verifyHeader({ ...result, height }, endpoint);
      return { header, value: verifyTransactionIds(header, result.transactionIds) };
    }, firstEndpoint);
  }

  /** Returns the last height whose block time is at most `time`, or 0. It is final if the header is above it. */
  async getHeightAtTime(time: number, firstEndpoint?: Endpoint): Promise<Verified<number>> {
    const latest = await this.getLatestHeader(firstEndpoint);
    if (latest.time <= time) return { header: latest, value: latest.height };
    return this.pool.tryEndpoints(async (endpoint) => {
      const { block, nextBlock } = await endpoint.callMethod<HeightAtTimeResult>("getHeightAtTime", {
        time,
        minHeight: latest.height,
      });
      assertVerified(nextBlock, "the answer lacks nextBlock");
      const header = await this.verifier.verifyHeader(nextBlock, endpoint);
      const previous = block ? await this.verifier.verifyHeader(block, endpoint) : { height: 0, time };
      const isValid = previous.height + 1 === header.height && previous.time <= time && time < header.time;
      assertVerified(isValid, `the blocks of the answer do not enclose time ${time}`);
      return { header, value: previous.height };
    }, firstEndpoint);
  }

  /** Repeats `getHeightAtTime` for a past `time` until its result is final or outdated. */
  async waitForHeightAtTime(time: number): Promise<Verified<number>> {
    const [isPast, deadline] = [time <= Date.now() * 1000, performance.now() + MAX_FINALITY_WAIT_MS];
    for (;;) {
      const answer = await this.getHeightAtTime(time);
      const isPending = isPast && answer.header.time < time && !this.isOutdated(answer.header);
      if (!isPending || performance.now() >= deadline) return answer;
      await sleepFor(HEADER_POLL_INTERVAL_MS);
    }
  }

  readState<T>(query: Query<T>): Promise<Verified<T>> {
    return this.readLatest(async (endpoint, minHeight) => {
      const params = { ...query.params, minHeight, proofOnly: true };
      const result = await endpoint.callMethod<StateResult>(
        query.method,
        params,
        query.isBulk ? BULK_TIMEOUT_FACTOR : 1,
      );
      return this.verifyState(query, result, endpoint, minHeight);
    });
  }

  async verifyState<T>(
    view: StateView<T>,
    result: StateResult,
    source: Endpoint,
    minHeight: number,
  ): Promise<Verified<T>> {
    const header = await this.verifier.verifyHeader(result, source, minHeight);
    return {
      header,
      value: view.decodeRanges(...verifyRanges(header.stateRoot, view.ranges, decodeBase64(result.proof))),
    };
  }

  /**
   * Returns what `verifyResult` derives from the confirmation of `id`. `undefined` means that a node denies it and no other
   * proves it. With `isIncluded`, the caller has proof that a denial is false.
   */
  async findTransaction<T>(
    { id, validFrom = 0, isIncluded }: { id: Hash; validFrom?: number; isIncluded?: boolean },
    verifyResult: (confirmation: Confirmation, result: TransactionResult) => T,
    firstEndpoint?: Endpoint,
  ): Promise<T | undefined> {
    if (!/^[0-9a-f]{64}$/i.test(id))
      throw new TypeError(`expected an id of 64 hexadecimal digits, found ${JSON.stringify(id)}`);
    checkInteger("validFrom", validFrom, 0);
    const asked = new Set<Endpoint>();
    const lookUpTransaction = async (endpoint: Endpoint, timeoutFactor: number) => {
      const params = { id, validFrom, minHeight: this.verifier.highestHeight };
      asked.add(endpoint);
      const result = await endpoint.callMethod<TransactionResult>("getTransaction", params, timeoutFactor);
      const batch = result.confirmation;
      const confirmations = batch
        ? verifyReceipts(await this.verifier.verifyHeader(batch, endpoint), batch)
        : [];
      const confirmation = confirmations.find(({ transactionId }) => transactionId === id.toLowerCase());
      assertVerified(confirmation || !(batch || isIncluded), `the answer does not confirm transaction ${id}`);
      this.#silentEndpoints.delete(endpoint);
      return confirmation && { value: verifyResult(confirmation, result) };
    };
    const askEndpoint = async (endpoint: Endpoint) => {
      if (!asked.has(endpoint)) return lookUpTransaction(endpoint, 1);
      // A receipt can have megabytes, which a slow link does not carry within `requestTimeoutMs`.
      // Only a node that answers a small call is worth the long timeout.
      await this.#fetchTip(endpoint);
      return lookUpTransaction(endpoint, BULK_TIMEOUT_FACTOR);
    };
    const { source, found } = await this.pool.tryEndpoints(
      async (source) => ({ source, found: await askEndpoint(source) }),
      firstEndpoint,
    );
    const askOtherEndpoint = async (endpoint: Endpoint) => {
      if (endpoint === source) return undefined;
      const [{ requestTimeoutMs }, startedAt] = [this.settings, performance.now()];
      if (this.#silentEndpoints.has(endpoint)) {
        // The call continues in the background, so that a late answer restores the full wait.
        return raceTimeout(
          lookUpTransaction(endpoint, BULK_TIMEOUT_FACTOR),
          requestTimeoutMs * SILENT_WAIT_FACTOR,
        );
      }
      try {
        if (asked.has(endpoint)) return await askEndpoint(endpoint);
        return await askEndpoint(endpoint).catch((error) =>
          error instanceof NoResponseError ? askEndpoint(endpoint) : Promise.reject(error),
        );
      } catch (error) {
        if (performance.now() - startedAt >= requestTimeoutMs) this.#silentEndpoints.add(endpoint);
        throw error;
      }
    };
    return (found ?? (await this.pool.askAllEndpoints(askOtherEndpoint)))?.value;
  }
}
