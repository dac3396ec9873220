/**
 * The copies that a session sends to standbys while its active endpoint delays it. A copy only adds: its failure moves
 * no session, ends no transaction and revokes no acceptance. Only a confirmation makes its endpoint the active one.
 */

import type { Transaction } from "../formats/transaction.js";
import type { Endpoint } from "../transport/endpoint.js";
import type { EndpointPool } from "../transport/pool.js";
import type { Delivery, Send } from "./delivery.js";

interface Standby {
  endpoint: Endpoint;
  /** The deliveries that it has been sent, each with its skip. */
  copies: WeakMap<Delivery, Transaction | undefined>;
}

const MAX_STANDBY_COUNT = 3;
/** An endpoint gets no copy for this long after it has failed one. */
const RETRY_INTERVAL_MS = 1000;

export class CopySender {
  /** Those that have failed no copy. */
  #standbys: Standby[] = [];
  #addedAt = 0;
  #neededAt = 0;
  /** The endpoints that have had the session's transactions. The others go first, so that each gets its turn. */
  readonly #tried = new Set<Endpoint>();
  readonly #failureTimes = new Map<Endpoint, number>();

  constructor(
    private readonly pool: EndpointPool,
    private readonly scheduleSends: () => void,
  ) {}

  removeStandbys(): void {
    this.#standbys = [];
  }

  /**
   * Adds the next standby if none is left, or the last one was added `intervalMs` ago. Beyond `MAX_STANDBY_COUNT`, it
   * replaces the oldest, once per `resendTimeoutMs`. Returns whether there is any.
   */
  addStandby(active: Endpoint, now: number, intervalMs: number): boolean {
    // Those of an earlier delay may have failed since.
    if (now - this.#neededAt > RETRY_INTERVAL_MS) this.removeStandbys();
    this.#neededAt = now;
    const { length } = this.#standbys;
    const minIntervalMs = length < MAX_STANDBY_COUNT ? 0 : this.pool.settings.resendTimeoutMs;
    if (length > 0 && now - this.#addedAt < Math.max(intervalMs, minIntervalMs)) return true;
    const excluded = new Set([active, ...this.#standbys.map(({ endpoint }) => endpoint)]);
    for (const [endpoint, time] of this.#failureTimes)
      if (now - time < RETRY_INTERVAL_MS) excluded.add(endpoint);
    if (this.pool.isExhausted(excluded)) return length > 0;
    const endpoint = this.pool.selectEndpoint(excluded, (other) => !this.#tried.has(other));
    if (endpoint.suspendedUntil !== undefined) return length > 0;
    if (this.#tried.has(endpoint)) this.#tried.clear();
    this.#tried.add(active).add(endpoint);
    this.#standbys = [...this.#standbys, { endpoint, copies: new WeakMap() }].slice(-MAX_STANDBY_COUNT);
    this.#addedAt = now;
    return true;
  }

  /** Returns what the standbys lack of `deliveries`, each of which comes with its skips. */
  collectCopies(deliveries: [Delivery, Transaction[]][], isUrgent: boolean): Send[] {
    return this.#standbys.flatMap((standby) =>
      deliveries.flatMap(([delivery, skips]) => {
        const { endpoint, copies } = standby;
        if (copies.has(delivery) && copies.get(delivery) === skips[0]) return [];
        copies.set(delivery, skips[0]);
        delivery.copyCount++;
        delivery.mayHaveSpread = true;
        return {
          endpoint,
          transactions: [...skips, delivery.transaction],
          isUrgent,
          onAccepted() {
            delivery.acceptingStandby ??= endpoint;
          },
          onError: () => {
            delivery.copyCount--;
            this.#standbys = this.#standbys.filter((other) => other !== standby);
            this.#failureTimes.set(endpoint, performance.now());
            this.scheduleSends();
          },
        };
      }),
    );
  }
}
