/**
 * Spreads a loop of many calls over the endpoints. One node could answer each call just within its timeout, so the loop
 * waits for an endpoint only for one *turn*, and then continues at the next.
 */

import { BULK_TIMEOUT_FACTOR, type Endpoint } from "./endpoint.js";
import type { EndpointPool } from "./pool.js";

/** A turn is this many times `requestTimeoutMs` of waiting. */
const TURN_TIMEOUT_FACTOR = 2;

export class EndpointTurns {
  readonly #pool: EndpointPool;
  readonly #turnDurationMs: number;
  readonly #tried = new Set<Endpoint>();
  #endpoint?: Endpoint;
  #waitMs = 0;
  /** The steps that have outlasted their timeout. On a slow link that happens at every endpoint. */
  #timeoutCount = 0;
  #lastActiveAt = 0;

  constructor(pool: EndpointPool) {
    this.#pool = pool;
    this.#turnDurationMs = TURN_TIMEOUT_FACTOR * pool.settings.requestTimeoutMs;
  }

  /**
   * Runs one iteration of the loop. A step that outlasts a turn is started at the next endpoint too, and the first
   * result counts. The earlier calls stay open, so that a slow link loses no transfer.
   */
  async runStep<T>(step: (endpoint: Endpoint) => Promise<T>): Promise<T> {
    if (performance.now() - this.#lastActiveAt > this.#turnDurationMs) {
      this.#tried.clear();
      [this.#endpoint, this.#timeoutCount] = [undefined, 0];
    }
    const attempts: Promise<{ value: T }>[] = [];
    for (;;) {
      const endpoint = this.#endpoint ?? this.#beginTurn();
      const startedAt = performance.now();
      this.#lastActiveAt = startedAt;
      attempts.push(step(endpoint).then((value) => ({ value })));
      let timer: ReturnType<typeof setTimeout> | undefined;
      const timeout = new Promise<undefined>((resolve) => {
        if (this.#pool.endpoints.length > 1)
          timer = setTimeout(() => resolve(undefined), this.#getTimeoutMs());
      });
      const result = await Promise.race([...attempts, timeout]).finally(() => {
        clearTimeout(timer);
        this.#recordWait(endpoint, startedAt);
      });
      if (result) return result.value;
      if (endpoint === this.#endpoint) this.#endpoint = undefined;
      this.#timeoutCount++;
    }
  }

  #beginTurn(): Endpoint {
    this.#waitMs = 0;
    this.#endpoint = this.#pool.selectEndpoint(this.#tried);
    return this.#endpoint;
  }

  #recordWait(endpoint: Endpoint, startedAt: number): void {
    this.#lastActiveAt = performance.now();
    if (endpoint !== this.#endpoint) return;
    this.#waitMs += this.#lastActiveAt - startedAt;
    if (this.#waitMs >= this.#turnDurationMs || endpoint.suspendedUntil !== undefined)
      this.#endpoint = undefined;
  }

  /** Doubles once every endpoint has had a timeout, up to the timeout of a bulk call. */
  #getTimeoutMs(): number {
    const factor = 2 ** Math.floor(this.#timeoutCount / this.#pool.endpoints.length);
    return this.#turnDurationMs * Math.min(factor, BULK_TIMEOUT_FACTOR / TURN_TIMEOUT_FACTOR);
  }
}
