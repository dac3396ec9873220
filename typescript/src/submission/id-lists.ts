/** Reads the ID lists of one scan. A node could answer each of hundreds of calls just within its timeout. */

import type { Hash } from "../formats/borsh.js";
import type { Reader } from "../reader.js";
import type { Endpoint } from "../transport/endpoint.js";
import type { Verified } from "../verification/verifier.js";

/** After this many times `requestTimeoutMs`, the scan continues at the next endpoint. */
const TURN_TIMEOUT_FACTOR = 2;

export class IdListReader {
  readonly #reader: Reader;
  readonly #tried = new Set<Endpoint>();
  #endpoint?: Endpoint;
  #turnDurationMs: number;
  #turnEndsAt = 0;

  constructor(reader: Reader) {
    this.#reader = reader;
    this.#turnDurationMs = TURN_TIMEOUT_FACTOR * reader.settings.requestTimeoutMs;
  }

  /** The calls of an earlier turn stay open, so that a slow link loses no transfer. */
  async readLists(heights: number[]): Promise<Verified<Hash[]>[]> {
    const attempts = [];
    for (;;) {
      if (performance.now() >= this.#turnEndsAt) this.#beginTurn();
      attempts.push(
        Promise.all(heights.map((height) => this.#reader.getTransactionIds(height, this.#endpoint))),
      );
      let timer: ReturnType<typeof setTimeout> | undefined;
      const turnEnd = new Promise<undefined>((resolve) => {
        if (this.#reader.pool.endpoints.length > 1)
          timer = setTimeout(() => resolve(undefined), this.#turnEndsAt - performance.now());
      });
      const lists = await Promise.race([...attempts, turnEnd]).finally(() => clearTimeout(timer));
      if (lists) return lists;
      this.#turnEndsAt = 0;
    }
  }

  #beginTurn(): void {
    const { pool } = this.#reader;
    if (pool.isExhausted(this.#tried)) this.#turnDurationMs *= 2;
    this.#endpoint = pool.selectEndpoint(this.#tried);
    this.#turnEndsAt = performance.now() + this.#turnDurationMs;
  }
}
