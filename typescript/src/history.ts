/** Reads a list of an account page by page, and checks that no entry is missing. */

import { assertVerified } from "./errors.js";
import type { Address } from "./formats/borsh.js";
import type { BlockHeader } from "./formats/consensus.js";
import type { Position } from "./formats/receipt.js";
import { viewListHeads } from "./queries.js";
import type { Reader, StateResult } from "./reader.js";
import { BULK_TIMEOUT_FACTOR, type Endpoint } from "./transport/endpoint.js";
import { checkInteger, rejectUnknownOptions } from "./utilities.js";
import {
  type AccountList,
  followLinks,
  formatPosition,
  type LinkedEntry,
} from "./verification/account-lists.js";

/** The retry time of a slow endpoint is this multiple of its wait for `pageSize` entries away. */
const RETRY_DELAY_FACTOR = 8;

export interface HistoryOptions {
  /** Both heights are inclusive. `getHeightAtTime` converts a time. */
  fromHeight?: number;
  /** The history throws unless an endpoint has this height. */
  toHeight?: number;
  /** The entries per call, at most 1,000. */
  pageSize?: number;
}

export interface History<T> extends AsyncGenerator<T, void> {
  /** The block up to which no entry is missing. It is set before the first entry, or the end. */
  header?: BlockHeader;
}

interface HistoryResult<B> {
  heads?: StateResult;
  /** The first entry above `toHeight`. */
  successor?: B;
  batches: B[];
}

/** Returns the entries of `batch`, newest first. */
export async function verifyEntries<B, T>(
  reader: Reader,
  list: AccountList<B, T>,
  address: Address,
  batch: B,
  source: Endpoint,
) {
  const header = await reader.verifier.verifyHeader(list.getBlock(batch), source);
  return { header, entries: list.verifyBatch(header, batch, address).reverse() };
}

/** Yields the entries newest first. */
export function iterateList<B, T>(
  reader: Reader,
  method: string,
  list: AccountList<B, T>,
  address: Address,
  options: HistoryOptions,
): History<T> {
  const history: History<T> = iteratePages(reader, method, list, address, options, (header) => {
    history.header = header;
  });
  return history;
}

async function* iteratePages<B, T>(
  reader: Reader,
  method: string,
  list: AccountList<B, T>,
  address: Address,
  { fromHeight = 1, toHeight, pageSize = 100, ...otherOptions }: HistoryOptions,
  onHeader: (header: BlockHeader) => void,
): AsyncGenerator<T, void> {
  rejectUnknownOptions(otherOptions);
  checkInteger("fromHeight", fromHeight, 0);
  checkInteger("toHeight", toHeight ?? 0, 0);
  checkInteger("pageSize", pageSize, 1);
  const isInRange = ({ height }: Position) => height >= Math.max(fromHeight, 1);
  const fetchPage = (endpoint: Endpoint, bounds: object) =>
    endpoint.callMethod<HistoryResult<B>>(
      method,
      { address, fromHeight, limit: pageSize, proofOnly: true, ...bounds },
      BULK_TIMEOUT_FACTOR,
    );

  const verifyPage = async (start: Position, { batches }: HistoryResult<B>, source: Endpoint) => {
    const entries: LinkedEntry<T>[] = [];
    if (!isInRange(start)) return { entries, cursor: start };
    let cursor = start;
    // The links are followed after each block, so that a repeated or surplus one is not decoded many times.
    for (const batch of batches) {
      const block = await verifyEntries(reader, list, address, batch, source);
      cursor = followLinks(cursor, block.entries);
      entries.push(...block.entries);
      if (entries.length >= pageSize || !isInRange(cursor)) break;
    }
    assertVerified(entries.length > 0, `the answer omits the entry at ${formatPosition(start)}`);
    return { entries, cursor };
  };

  const findStart = async (head: Position, { successor }: HistoryResult<B>, source: Endpoint) => {
    if (toHeight === undefined || head.height <= toHeight) return head;
    const entry = successor && (await verifyEntries(reader, list, address, successor, source)).entries.at(-1);
    assertVerified(
      entry && entry.link.previous.height <= toHeight && toHeight < entry.position.height,
      `the answer lacks the first entry above height ${toHeight}`,
    );
    return entry.link.previous;
  };

  const firstPage = await reader.readLatest(async (endpoint, highestHeight) => {
    const minHeight = Math.max(highestHeight, toHeight ?? 0);
    const result = await fetchPage(endpoint, { toHeight, minHeight });
    assertVerified(result.heads, "the answer lacks heads");
    const { header, value: heads } = await reader.verifyState(
      viewListHeads(address),
      result.heads,
      endpoint,
      minHeight,
    );
    return {
      header,
      value: await verifyPage(await findStart(heads[list.name], result, endpoint), result, endpoint),
    };
  });
  onHeader(firstPage.header);
  const selector = new PageEndpointSelector(reader, pageSize);
  for (let page = firstPage.value; ;) {
    const { entries, cursor } = page;
    yield* entries.filter(({ position }) => isInRange(position)).map(({ value }) => value);
    if (!isInRange(cursor)) return;
    const bounds = { cursor: formatPosition(cursor), minHeight: cursor.height };
    const startedAt = performance.now();
    let firstEndpoint: Endpoint | undefined;
    page = await reader.pool.tryEndpoints(async (endpoint) => {
      firstEndpoint ??= endpoint;
      const next = await verifyPage(cursor, await fetchPage(endpoint, bounds), endpoint);
      selector.recordPage(firstEndpoint, endpoint, next.entries.length, performance.now() - startedAt);
      return next;
    }, selector.endpoint);
  }
}

/** Leaves a node that is slow to serve `pageSize` entries. It could answer with one at a time, each within its timeout. */
class PageEndpointSelector {
  endpoint?: Endpoint;
  /** Those of the slow endpoints. Once all are slow, the earliest decides, which is mostly that of the fastest. */
  readonly #retryTimes = new Map<Endpoint, number>();
  #entryCount = 0;
  #waitMs = 0;

  constructor(
    private readonly reader: Reader,
    private readonly pageSize: number,
  ) {}

  /** `waitMs` counts for `first`, and includes any failover from it to `source`. */
  recordPage(first: Endpoint, source: Endpoint, entryCount: number, waitMs: number): void {
    this.#entryCount += entryCount;
    this.#waitMs += waitMs;
    const isSlow = this.#waitMs > this.reader.settings.requestTimeoutMs;
    if (isSlow) {
      // One short page is a poor measurement, so the extrapolation ends at the timeout of a page.
      const maxPageMs = BULK_TIMEOUT_FACTOR * this.reader.settings.requestTimeoutMs;
      const extrapolatedMs = Math.min(maxPageMs, (this.#waitMs * this.pageSize) / this.#entryCount);
      const fullPageMs = Math.max(this.#waitMs, extrapolatedMs);
      this.#retryTimes.set(first, performance.now() + RETRY_DELAY_FACTOR * fullPageMs);
    }
    this.endpoint = isSlow ? this.#selectEndpoint() : source;
    if (isSlow || this.#entryCount >= this.pageSize) [this.#entryCount, this.#waitMs] = [0, 0];
  }

  #selectEndpoint(): Endpoint {
    const [{ pool }, slowEndpoints] = [this.reader, new Set(this.#retryTimes.keys())];
    if (!pool.isExhausted(slowEndpoints)) return pool.selectEndpoint(slowEndpoints);
    return [...this.#retryTimes].reduce((best, next) => (next[1] < best[1] ? next : best))[0];
  }
}
