/** A verified stream. Its only state is the next height, so any node can resume it without a gap or duplicate. */

import { isFatalError, NoResponseError, RpcError, UnprovableBlockError } from "../errors.js";
import type { BlockHeader } from "../formats/consensus.js";
import type { Reader } from "../reader.js";
import type { Connection } from "../transport/connection.js";
import type { Endpoint } from "../transport/endpoint.js";
import { MAX_RETRY_DELAY_MS, RETRY_DELAY_MS } from "../transport/pool.js";
import { sleepFor } from "../utilities.js";
import type { Verified } from "../verification/verifier.js";
import { NotificationTimeoutError, Subscription } from "./subscription.js";
import { DEFAULT_IDLE_INTERVAL_MS, type Topic } from "./topics.js";

export type Stream<T> = AsyncGenerator<Verified<T>, void>;

export interface StreamOptions {
  /** By default, the block after the latest one. */
  fromHeight?: number;
  /** Ends the stream, also while it waits. */
  signal?: AbortSignal;
}

export interface AccountStreamOptions extends StreamOptions {
  /** The silence after which a node proves that it has withheld no entry, from 2,000 (the default) to 3,600,000. */
  idleIntervalMs?: number;
}

/** A node with outdated updates fails once it is this far behind a catch-up at `MIN_CATCH_UP_RATE`. */
const MAX_CATCH_UP_DEFICIT_MS = 8000;
/** Seconds of block time per second. */
const MIN_CATCH_UP_RATE = 2;

/** How far one node is behind a catch-up. It outlives a subscription, which the node can end at will. */
class CatchUpMonitor {
  #endpoint?: Endpoint;
  #deficitMs = 0;
  #blockTime = 0;

  /** Throws if `endpoint` has exceeded its deficit. A later attempt then starts with none. */
  checkEndpoint(endpoint: Endpoint): void {
    if (endpoint !== this.#endpoint) [this.#endpoint, this.#deficitMs] = [endpoint, 0];
    if (this.#deficitMs <= MAX_CATCH_UP_DEFICIT_MS) return;
    this.#deficitMs = 0;
    throw new NoResponseError("the stream is outdated, and does not catch up");
  }

  /** By a fast clock every update is outdated. So a deficit needs the proof of a lag, for which it starts a poll halfway. */
  recordUpdate(reader: Reader, header: BlockHeader, waitMs: number): void {
    const allowedMs = (header.time - this.#blockTime) / 1000 / MIN_CATCH_UP_RATE;
    const [previousMs, pollThresholdMs] = [this.#deficitMs, MAX_CATCH_UP_DEFICIT_MS / 2];
    this.#deficitMs = reader.isOutdated(header) ? Math.max(0, previousMs + waitMs - allowedMs) : 0;
    this.#blockTime = header.time;
    if (reader.isBehind(header)) return;
    // The stream gets a fatal error from its own connection.
    if (previousMs <= pollThresholdMs && this.#deficitMs > pollThresholdMs)
      reader.startTipPoll().catch(() => {});
    if (this.#deficitMs > MAX_CATCH_UP_DEFICIT_MS) this.#deficitMs = 0;
  }
}

export async function* iterateTopic<T>(
  reader: Reader,
  topic: Topic<T>,
  fromHeight: number,
  signal?: AbortSignal,
): Stream<T> {
  const { pool, settings } = reader;
  const tried = new Set<Endpoint>();
  const lackingHeight = new Set<Endpoint>();
  const monitor = new CatchUpMonitor();
  let nextHeight = fromHeight;
  let failedAt: number | undefined;
  let timeoutFactor = 1;
  let retryDelayMs = RETRY_DELAY_MS;
  let seenHeight = reader.verifier.highestHeight;
  // A large notification needs longer on a slow link, and a browser does not show its arriving bytes.
  const getTimeoutMs = () => {
    const minTimeoutMs = settings.requestTimeoutMs + DEFAULT_IDLE_INTERVAL_MS + reader.blockIntervalMs;
    const remainingMs = (failedAt ?? -Infinity) + settings.streamTimeoutMs - performance.now();
    return Math.max(minTimeoutMs, Math.min(minTimeoutMs * timeoutFactor, remainingMs));
  };
  while (!signal?.aborted) {
    const endpoint = pool.selectEndpoint(tried);
    let connection: Connection | undefined;
    try {
      connection = endpoint.getConnection();
      for await (const update of iterateSubscription(
        reader,
        topic,
        endpoint,
        connection,
        nextHeight,
        monitor,
        getTimeoutMs,
        signal,
      )) {
        if (signal?.aborted) return;
        seenHeight = update.header.height;
        nextHeight = seenHeight + 1;
        failedAt = undefined;
        timeoutFactor = 1;
        retryDelayMs = RETRY_DELAY_MS;
        tried.clear();
        lackingHeight.clear();
        yield update;
      }
    } catch (cause) {
      if (isFatalError(cause)) throw cause;
      const error = endpoint.reportError(cause, connection);
      if (error instanceof UnprovableBlockError || (error instanceof RpcError && error.retry !== "later"))
        lackingHeight.add(endpoint);
      if (error instanceof NotificationTimeoutError) timeoutFactor *= 2;
      failedAt ??= performance.now();
      if (!pool.isExhausted(tried.add(endpoint))) continue;
      if (pool.isExhausted(lackingHeight)) throw error;
      const hasCurrentBlock = await waitForParent(reader, nextHeight, signal);
      // By a clock that is ahead, no block is current.
      const hasAdvanced = seenHeight < Math.min(reader.verifier.highestHeight, nextHeight - 1);
      seenHeight = reader.verifier.highestHeight;
      if (hasCurrentBlock || hasAdvanced) failedAt = undefined;
      else if (performance.now() - failedAt > settings.streamTimeoutMs) throw error;
      if (hasCurrentBlock) continue;
      await sleepFor(retryDelayMs);
      retryDelayMs = Math.min(2 * retryDelayMs, MAX_RETRY_DELAY_MS);
    }
  }
}

/**
 * Waits for the block before `height`, without which no node accepts the subscription, for as long as the chain
 * advances. Returns whether it has seen a current block.
 */
async function waitForParent(reader: Reader, height: number, signal?: AbortSignal): Promise<boolean> {
  let hasCurrentBlock = false;
  while (reader.verifier.highestHeight + 1 < height && !signal?.aborted) {
    const latest = await reader.pollLatestHeader().catch((error) => {
      if (isFatalError(error)) throw error;
    });
    if (!latest || reader.isOutdated(latest)) break;
    hasCurrentBlock = true;
  }
  return hasCurrentBlock;
}

async function* iterateSubscription<T>(
  reader: Reader,
  topic: Topic<T>,
  endpoint: Endpoint,
  connection: Connection,
  fromHeight: number,
  monitor: CatchUpMonitor,
  getTimeoutMs: () => number,
  signal?: AbortSignal,
): Stream<T> {
  const { requestTimeoutMs } = reader.settings;
  const { idleIntervalMs = DEFAULT_IDLE_INTERVAL_MS } = topic.params;
  const subscription = new Subscription(connection, topic, fromHeight, requestTimeoutMs);
  const closeSubscription = () => subscription.close();
  signal?.addEventListener("abort", closeSubscription);
  try {
    for (let nextHeight = fromHeight; ;) {
      monitor.checkEndpoint(endpoint);
      const startedAt = performance.now();
      // The first `idle` of a subscription has the default interval.
      const extraIdleMs = nextHeight > fromHeight ? idleIntervalMs - DEFAULT_IDLE_INTERVAL_MS : 0;
      const notification = await subscription.receiveNotification(getTimeoutMs() + extraIdleMs);
      const waitMs = performance.now() - startedAt;
      if (!notification) return;
      if (notification.error) throw new RpcError(notification.error);
      const update = await topic.verifyNotification(reader, notification, endpoint, nextHeight);
      monitor.recordUpdate(reader, update.header, waitMs);
      nextHeight = update.header.height + 1;
      yield update;
    }
  } finally {
    signal?.removeEventListener("abort", closeSubscription);
    subscription.close();
  }
}
