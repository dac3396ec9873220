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
  copies: WeakMap<Delivery, { skip?: Transaction; isAccepted?: boolean }>;
}

const MAX_STANDBY_COUNT = 3;
/** An endpoint gets no copy for this long after it has failed one. */
const RETRY_INTERVAL_MS = 1000;

export class CopySender {
  /** Those that have failed no copy. */
  #standbys: Standby[] = [];
  #addedAt = 0;
  readonly #failureTimes = new Map<Endpoint, number>();

  constructor(
    private readonly pool: EndpointPool,
    private readonly scheduleSends: () => void,
  ) {}

  /** Whether a standby has accepted `delivery`, or has yet to answer. */
  hasCopy(delivery: Delivery): boolean {
    return this.#standbys.some(({ copies }) => copies.has(delivery));
  }

  findAcceptingEndpoint(delivery: Delivery): Endpoint | undefined {
    return this.#standbys.find(({ copies }) => copies.get(delivery)?.isAccepted)?.endpoint;
  }

  removeStandbys(): void {
    this.#standbys = [];
  }

  /** Adds the next standby if none is left, or the last one was added `intervalMs` ago. Returns whether there is any. */
  addStandby(active: Endpoint, now: number, intervalMs: number): boolean {
    const { length } = this.#standbys;
    if (length >= MAX_STANDBY_COUNT || (length > 0 && now - this.#addedAt < intervalMs)) return true;
    const excluded = new Set([active, ...this.#standbys.map(({ endpoint }) => endpoint)]);
    for (const [endpoint, time] of this.#failureTimes)
      if (now - time < RETRY_INTERVAL_MS) excluded.add(endpoint);
    if (this.pool.isExhausted(excluded)) return length > 0;
    const endpoint = this.pool.selectEndpoint(excluded);
    if (endpoint.suspendedUntil !== undefined) return length > 0;
    this.#standbys.push({ endpoint, copies: new WeakMap() });
    this.#addedAt = now;
    return true;
  }

  /** Returns what the standbys lack of `deliveries`, each of which comes with its skips. */
  collectCopies(deliveries: [Delivery, Transaction[]][], isUrgent: boolean): Send[] {
    return this.#standbys.flatMap((standby) =>
      deliveries.flatMap(([delivery, skips]) => {
        const { endpoint, copies } = standby;
        if (copies.has(delivery) && copies.get(delivery)?.skip === skips[0]) return [];
        const copy = { skip: skips[0], isAccepted: false };
        copies.set(delivery, copy);
        delivery.mayHaveSpread = true;
        return {
          endpoint,
          transactions: [...skips, delivery.transaction],
          isUrgent,
          onAccepted() {
            copy.isAccepted = true;
          },
          onError: () => {
            this.#standbys = this.#standbys.filter((other) => other !== standby);
            this.#failureTimes.set(endpoint, performance.now());
            this.scheduleSends();
          },
        };
      }),
    );
  }
}
