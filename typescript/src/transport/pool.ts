/** Selects the first healthy endpoint that is near, and fails over within the budgets of the client. */

import {
  isFatalError,
  type JonquilError,
  NoResponseError,
  QueueFullError,
  RpcError,
  UnreachableError,
} from "../errors.js";
import type { Settings } from "../options.js";
import { SharedTasks, sleepFor } from "../utilities.js";
import { ReadWindow, RetryBudget } from "./budget.js";
import { BULK_TIMEOUT_FACTOR, Endpoint } from "./endpoint.js";
import { SaturationMonitor } from "./saturation.js";

/** The pause after every endpoint has failed once. */
export const RETRY_DELAY_MS = 200;
export const MAX_RETRY_DELAY_MS = 1000;
const MAX_ROUND_COUNT = 3;
/** An endpoint is distant if its round trip exceeds that of the nearest times this factor, plus `NEAR_ROUND_TRIP_MS`. */
const DISTANCE_FACTOR = 1.5;
const NEAR_ROUND_TRIP_MS = 25;
/** Fewer answers may all have met a busy process. */
const MIN_ANSWER_COUNT = 8;
/** The interval between the measurements of one unused endpoint doubles from this, up to `MAX_SURVEY_INTERVAL_MS`. */
const MIN_SURVEY_INTERVAL_MS = 2000;
const MAX_SURVEY_INTERVAL_MS = 256_000;

/** Tests the latest block of `endpoint`. Throws `NodeBehind` if the node lacks the highest verified block. */
type RecencyCheck = (endpoint: Endpoint) => Promise<boolean>;

export class EndpointPool {
  readonly endpoints: Endpoint[];
  readonly budget = new RetryBudget();
  readonly #window = new ReadWindow();
  readonly #monitor: SaturationMonitor;
  readonly #probes = new SharedTasks<Endpoint, void>();
  readonly #lagChecks = new SharedTasks<Endpoint, void>();
  readonly #surveys = new Map<Endpoint, { dueAt: number; intervalMs: number }>();
  readonly #isCurrent: RecencyCheck;
  readonly #isStuck: RecencyCheck;

  /** `isCurrent` probes a suspended endpoint, and `isStuck` one that lacks a requested height. */
  constructor(
    readonly settings: Settings,
    isCurrent: RecencyCheck,
    isStuck: RecencyCheck,
    getVerifiedHeight: () => number,
  ) {
    this.endpoints = settings.endpoints.map((address) => new Endpoint(address, settings, getVerifiedHeight));
    this.#monitor = new SaturationMonitor(
      this.#window,
      this.endpoints,
      settings.requestTimeoutMs,
      (endpoint) => this.#probeEndpoint(endpoint),
    );
    this.#isCurrent = isCurrent;
    this.#isStuck = isStuck;
  }

  /**
   * Returns the best endpoint outside `tried`, and adds it there. A full `tried` is cleared first. A healthy one
   * for which `isPreferred` holds goes before the others.
   */
  selectEndpoint(tried: Set<Endpoint>, isPreferred = (_: Endpoint) => true): Endpoint {
    if (this.isExhausted(tried)) tried.clear();
    for (const endpoint of this.endpoints) {
      if (performance.now() >= (endpoint.suspendedUntil ?? Infinity)) void this.#probeEndpoint(endpoint);
    }
    const candidates = this.endpoints.filter((endpoint) => !tried.has(endpoint));
    let healthy = candidates.filter(({ suspendedUntil }) => suspendedUntil === undefined);
    if (healthy.some(isPreferred)) healthy = healthy.filter(isPreferred);
    const maxRoundTripMs =
      Math.min(...healthy.map((it) => it.distanceMs)) * DISTANCE_FACTOR + NEAR_ROUND_TRIP_MS;
    const selected =
      healthy.find((it) => it.answerCount < MIN_ANSWER_COUNT || it.roundTripMs <= maxRoundTripMs) ??
      candidates.reduce((best, next) =>
        (next.suspendedUntil ?? 0) < (best.suspendedUntil ?? 0) ? next : best,
      );
    const mayBeDistant =
      selected.answerCount >= MIN_ANSWER_COUNT && selected.roundTripMs > NEAR_ROUND_TRIP_MS;
    for (const endpoint of mayBeDistant ? healthy : healthy.slice(0, healthy.indexOf(selected)))
      if (endpoint !== selected) this.#surveyEndpoint(endpoint);
    tried.add(selected);
    return selected;
  }

  /** Whether reads wait in the client while `endpoint` answers, so that its delay may be the client's own. */
  isCongested(endpoint: Endpoint): boolean {
    return this.#window.hasBacklog && performance.now() - endpoint.answeredAt < this.settings.resendTimeoutMs;
  }

  isExhausted(tried: Set<Endpoint>): boolean {
    return tried.size === this.endpoints.length;
  }

  /**
   * Returns the first result of `request`. After transient errors, it tries all endpoints again. After its deadline, it
   * begins no round. A read that `isNested` in the verification of another uses the permit of that.
   */
  async tryEndpoints<T>(
    request: (endpoint: Endpoint) => Promise<T>,
    first?: Endpoint,
    isNested = false,
  ): Promise<T> {
    const timeoutMs = BULK_TIMEOUT_FACTOR * this.settings.requestTimeoutMs;
    const deadline = performance.now() + timeoutMs;
    // For a second connection, a load balancer can select another backend. A client that can fail over does so instead.
    let canRedial = this.endpoints.length === 1;
    let errors: JonquilError[] = [];
    for (let round = 1; ; round++) {
      const [tried, endpointsWithoutHeight] = [new Set<Endpoint>(), [] as Endpoint[]];
      const callEndpoint = async () => {
        if (tried.size === 0) errors = [];
        const endpoint =
          first && tried.size === 0 ? first : this.selectEndpoint(tried, this.#monitor.hasCapacity);
        const read = { endpoint };
        tried.add(endpoint);
        this.#monitor.openReads.add(read);
        try {
          return { value: await request(endpoint) };
        } catch (cause) {
          if (isFatalError(cause)) throw cause;
          const error = endpoint.reportError(cause);
          errors.push(error);
          if (endpoint.lacksFutureHeight(error)) endpointsWithoutHeight.push(endpoint);
          return null;
        } finally {
          this.#monitor.openReads.delete(read);
        }
      };
      while (!this.isExhausted(tried)) {
        // An overload causes only transient errors, so the calls after others need no token.
        const needsToken = tried.size === 0 ? round > 1 : getRetryDelay(errors.at(-1)) < Infinity;
        // One endpoint can withhold a bulk answer until `deadline`, so each failover has its own.
        const callDeadline = tried.size === 0 ? deadline : performance.now() + timeoutMs;
        if (needsToken && !(await this.budget.waitForToken(callDeadline)))
          throw selectError(errors, timeoutMs);
        const reading = isNested ? callEndpoint() : this.#window.runRead(callEndpoint, callDeadline);
        this.#monitor.startIfBacklogged();
        const result = await reading;
        if (result === undefined) throw selectError(errors, timeoutMs);
        if (!result) continue;
        this.budget.recordSuccess(needsToken);
        // The block may have committed after their refusals, so each is asked again in the background.
        for (const source of endpointsWithoutHeight) this.#suspendIfBehind(source).catch(() => {});
        return result.value;
      }
      await Promise.all(endpointsWithoutHeight.map((endpoint) => this.#suspendIfBehind(endpoint)));
      let delayMs = Math.min(...errors.map(getRetryDelay));
      if (canRedial && errors[0] instanceof UnreachableError) [canRedial, delayMs] = [false, RETRY_DELAY_MS];
      if (round === MAX_ROUND_COUNT || performance.now() + delayMs > deadline)
        throw selectError(errors, timeoutMs);
      await sleepFor(delayMs);
    }
  }

  /** Asks all endpoints at once. Returns the first result other than `undefined`, or else waits for all. */
  askAllEndpoints<T>(request: (endpoint: Endpoint) => Promise<T | undefined>): Promise<T | undefined> {
    return new Promise((resolve, reject) => {
      const askEndpoint = (endpoint: Endpoint) =>
        request(endpoint).then(
          (result) => result === undefined || resolve(result),
          (error) => (isFatalError(error) ? reject(error) : endpoint.reportError(error)),
        );
      void Promise.all(this.endpoints.map(askEndpoint)).then(() => resolve(undefined));
    });
  }

  /** Behind a load balancer, no other endpoint need prove a height that the present backend lacks. */
  #suspendIfBehind(endpoint: Endpoint): Promise<void> {
    return this.#lagChecks.joinTask(endpoint, async () => {
      try {
        if (this.budget.takeSpareTokens(1) && (await this.#isStuck(endpoint))) endpoint.beginSuspension();
      } catch (error) {
        if (isFatalError(error)) throw error;
        endpoint.reportError(error);
      }
    });
  }

  /** Runs in the background, so that no request waits for a node that is still down. */
  #probeEndpoint(endpoint: Endpoint): Promise<void> {
    return this.#probes.joinTask(endpoint, async () => {
      this.budget.chargeTokens(1);
      const { suspensionCount } = endpoint;
      if (!(await this.#isCurrent(endpoint).catch(() => false))) endpoint.beginSuspension();
      else if (endpoint.suspensionCount === suspensionCount) endpoint.recordRecovery();
    });
  }

  /** Measures the round trip of an endpoint that gets no calls. */
  #surveyEndpoint(endpoint: Endpoint): void {
    const { dueAt = 0, intervalMs = MIN_SURVEY_INTERVAL_MS } = this.#surveys.get(endpoint) ?? {};
    if (performance.now() < dueAt || !this.budget.takeSpareTokens(0)) return;
    const nextIntervalMs = Math.min(2 * intervalMs, MAX_SURVEY_INTERVAL_MS);
    this.#surveys.set(endpoint, { dueAt: performance.now() + intervalMs, intervalMs: nextIntervalMs });
    void this.#probeEndpoint(endpoint);
  }

  close(): void {
    for (const endpoint of this.endpoints) endpoint.close();
    this.budget.releaseWaiters();
    this.#monitor.close();
  }
}

function selectError(errors: JonquilError[], timeoutMs: number): JonquilError {
  return (
    errors.find((error) => !(error instanceof UnreachableError)) ??
    errors[0] ??
    new QueueFullError(`the read has waited behind others for ${timeoutMs} ms; read less at a time`)
  );
}

/** Returns `Infinity` unless `error` is transient. */
function getRetryDelay(error?: JonquilError): number {
  if (error instanceof RpcError && error.retry === "later") {
    return Math.min(Math.max(error.retryAfterMs, RETRY_DELAY_MS), MAX_RETRY_DELAY_MS);
  }
  return error instanceof NoResponseError ? RETRY_DELAY_MS : Infinity;
}
