/** Selects endpoints in order of preference, and fails over. */

import { isFatalError, type JonquilError, NoResponseError, RpcError, UnreachableError } from "../errors.js";
import type { Settings } from "../options.js";
import { sleepFor } from "../utilities.js";
import { Endpoint } from "./endpoint.js";

/** The pause after every endpoint has failed once. */
export const RETRY_DELAY_MS = 200;
export const MAX_RETRY_DELAY_MS = 1000;
const MAX_ROUND_COUNT = 3;

/** Tests the latest block of `endpoint`. Throws `NodeBehind` if the node lacks the highest verified block. */
type RecencyCheck = (endpoint: Endpoint) => Promise<boolean>;

export class EndpointPool {
  readonly endpoints: Endpoint[];
  readonly #probing = new Set<Endpoint>();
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
    this.#isCurrent = isCurrent;
    this.#isStuck = isStuck;
  }

  /** Returns the best endpoint outside `tried`, and adds it there. A full `tried` is cleared first. */
  selectEndpoint(tried: Set<Endpoint>): Endpoint {
    if (this.isExhausted(tried)) tried.clear();
    for (const endpoint of this.endpoints) {
      if (performance.now() >= (endpoint.suspendedUntil ?? Infinity)) void this.#probeEndpoint(endpoint);
    }
    const selected = this.endpoints
      .filter((endpoint) => !tried.has(endpoint))
      .reduce((best, next) => ((next.suspendedUntil ?? 0) < (best.suspendedUntil ?? 0) ? next : best));
    tried.add(selected);
    return selected;
  }

  isExhausted(tried: Set<Endpoint>): boolean {
    return tried.size === this.endpoints.length;
  }

  /** Returns the first result of `request`. After transient errors, it tries all endpoints again. */
  async tryEndpoints<T>(request: (endpoint: Endpoint) => Promise<T>, first?: Endpoint): Promise<T> {
    // For a second connection, a load balancer can select another backend. A client that can fail over does so instead.
    let canRedial = this.endpoints.length === 1;
    for (let round = 1; ; round++) {
      const errors: JonquilError[] = [];
      const endpointsWithoutHeight: Endpoint[] = [];
      for (const tried = new Set<Endpoint>(); !this.isExhausted(tried);) {
        const endpoint = first && tried.size === 0 ? first : this.selectEndpoint(tried);
        tried.add(endpoint);
        try {
          const result = await request(endpoint);
          // The block may have committed after their refusals, so each is asked again in the background.
          for (const source of endpointsWithoutHeight) this.#suspendIfBehind(source).catch(() => {});
          return result;
        } catch (cause) {
          if (isFatalError(cause)) throw cause;
          const error = endpoint.reportError(cause);
          errors.push(error);
          if (endpoint.lacksFutureHeight(error)) endpointsWithoutHeight.push(endpoint);
        }
      }
      await Promise.all(endpointsWithoutHeight.map((endpoint) => this.#suspendIfBehind(endpoint)));
      let delayMs = Math.min(...errors.map(getRetryDelay));
      if (canRedial && errors[0] instanceof UnreachableError) [canRedial, delayMs] = [false, RETRY_DELAY_MS];
      if (round === MAX_ROUND_COUNT || delayMs === Infinity) {
        throw errors.find((error) => !(error instanceof UnreachableError)) ?? errors[0];
      }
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
  async #suspendIfBehind(endpoint: Endpoint): Promise<void> {
    try {
      if (await this.#isStuck(endpoint)) endpoint.beginSuspension();
    } catch (error) {
      if (isFatalError(error)) throw error;
      endpoint.reportError(error);
    }
  }

  /** Runs in the background, so that no request waits for a node that is still down. */
  async #probeEndpoint(endpoint: Endpoint): Promise<void> {
    if (this.#probing.has(endpoint)) return;
    this.#probing.add(endpoint);
    if (await this.#isCurrent(endpoint).catch(() => false)) endpoint.suspendedUntil = undefined;
    else endpoint.beginSuspension();
    this.#probing.delete(endpoint);
  }

  close(): void {
    for (const endpoint of this.endpoints) endpoint.close();
  }
}

/** Returns `Infinity` unless `error` is transient. */
function getRetryDelay(error: JonquilError): number {
  if (error instanceof RpcError && error.retry === "later") {
    return Math.min(Math.max(error.retryAfterMs, RETRY_DELAY_MS), MAX_RETRY_DELAY_MS);
  }
  return error instanceof NoResponseError ? RETRY_DELAY_MS : Infinity;
}
