/**
 * Moves the window of reads away from an endpoint that serves fewer reads than the client needs. The client's own link
 * can be the limit instead, so a move suspends nothing, and leaves sessions and streams at their endpoints.
 */

import type { ReadWindow } from "./budget.js";
import { BULK_TIMEOUT_FACTOR, type Endpoint } from "./endpoint.js";

/** One is taken per `requestTimeoutMs`. */
interface Sample {
  endpoint: Endpoint;
  answerCount: number;
  /** That of the backlog. */
  length: number;
}

/** An endpoint is left at once if the backlog exceeds its answers between two samples by this factor: half the deadline. */
const MAX_BACKLOG_FACTOR = BULK_TIMEOUT_FACTOR / 2;
/** It is also left if the backlog is no shorter than in this many samples. After a pause, resends can fill a link for one. */
const GROWTH_SAMPLE_COUNT = 3;
/** An endpoint that has not answered for this share of `requestTimeoutMs` is probed. */
const IDLE_FACTOR = 0.25;

export class SaturationMonitor {
  /** The reads that hold a permit, oldest first. */
  readonly openReads = new Set<{ endpoint: Endpoint }>();
  readonly #saturatedUntil = new Map<Endpoint, number>();
  #timer?: ReturnType<typeof setTimeout>;
  #isClosed = false;

  constructor(
    private readonly window: ReadWindow,
    private readonly endpoints: Endpoint[],
    private readonly requestTimeoutMs: number,
    private readonly probeEndpoint: (endpoint: Endpoint) => Promise<void>,
  ) {}

  readonly hasCapacity = (endpoint: Endpoint) =>
    endpoint.suspendedUntil === undefined && performance.now() >= (this.#saturatedUntil.get(endpoint) ?? 0);

  /** The first sample follows the start of a burst, and the start of a pause by more than `IDLE_FACTOR`. */
  startIfBacklogged(): void {
    if (this.#timer || this.#isClosed || !this.window.hasBacklog || this.endpoints.length === 1) return;
    this.#timer = setTimeout(() => this.#sampleBacklog(), this.requestTimeoutMs / 2);
  }

  close(): void {
    this.#isClosed = true;
    clearTimeout(this.#timer);
  }

  async #sampleBacklog(earlierSamples: Sample[] = []): Promise<void> {
    const { requestTimeoutMs } = this;
    const [{ endpoint } = {}] = this.openReads;
    const suspensionCount = endpoint?.suspensionCount;
    // The timeout of the probe ends the bulk calls of a paused node, and a pause of the link ends before the sample.
    if (
      endpoint &&
      this.window.hasBacklog &&
      performance.now() - endpoint.answeredAt > IDLE_FACTOR * requestTimeoutMs
    )
      await this.probeEndpoint(endpoint);
    if (this.#isClosed) return;
    const { length, waitMs } = this.window.measureBacklog();
    this.#timer = undefined;
    // A failure of the endpoint moves the reads by itself.
    if (!endpoint || endpoint.suspensionCount !== suspensionCount || waitMs < IDLE_FACTOR * requestTimeoutMs)
      return this.startIfBacklogged();
    const samples = earlierSamples
      .filter((sample) => sample.endpoint === endpoint)
      .slice(-GROWTH_SAMPLE_COUNT);
    const { answerCount } = endpoint;
    const isTooLong =
      length > MAX_BACKLOG_FACTOR * (answerCount - (samples.at(-1)?.answerCount ?? -Infinity));
    const isGrowing =
      samples.length === GROWTH_SAMPLE_COUNT && samples.every((sample) => sample.length <= length);
    if (waitMs > requestTimeoutMs && (isTooLong || isGrowing)) return this.#leaveEndpoint(endpoint);
    this.#timer = setTimeout(
      () => this.#sampleBacklog([...samples, { endpoint, answerCount, length }]),
      requestTimeoutMs,
    );
  }

  #leaveEndpoint(endpoint: Endpoint): void {
    if (!this.endpoints.some((other) => other !== endpoint && this.hasCapacity(other)))
      this.#saturatedUntil.clear();
    this.#saturatedUntil.set(endpoint, performance.now() + BULK_TIMEOUT_FACTOR * this.requestTimeoutMs);
    this.openReads.clear();
    this.window.revokePermits();
    this.startIfBacklogged();
  }
}
