/** A local order book: a verified snapshot, and then the verified changes of every height. */

import { isFatalError } from "../errors.js";
import type { LevelChange, PriceLevel } from "../formats/events.js";
import type { Side } from "../formats/payload.js";
import { MAX_BOOK_DEPTH, type OrderBook, queryOrderBook } from "../queries.js";
import type { Reader } from "../reader.js";
import { RETRY_DELAY_MS } from "../transport/pool.js";
import { sleepFor } from "../utilities.js";
import type { Verified } from "../verification/verifier.js";
import { iterateTopic, type Stream } from "./stream.js";
import { buildMarketTopic } from "./topics.js";

/** With fewer levels left of a side that has unknown ones, a new snapshot is read. */
const MIN_KNOWN_LEVEL_COUNT = MAX_BOOK_DEPTH / 2;

export async function* iterateBook(reader: Reader, market: number, signal?: AbortSignal): Stream<OrderBook> {
  while (!signal?.aborted) {
    const snapshot = await readSnapshot(reader, market, signal);
    if (!snapshot) return;
    const { header: first, value: book } = snapshot;
    // The caller may change its copy.
    const copyLevels = (levels: PriceLevel[]) => levels.map((level) => ({ ...level }));
    const copyBook = () => ({ ...book, bids: copyLevels(book.bids), asks: copyLevels(book.asks) });
    yield { header: first, value: copyBook() };
    for await (const { header, value } of iterateTopic(
      reader,
      buildMarketTopic(market),
      first.height + 1,
      signal,
    )) {
      book.bids = applyChanges("buy", book.bids, book.hasMoreBids, value.levelChanges);
      book.asks = applyChanges("sell", book.asks, book.hasMoreAsks, value.levelChanges);
      if (book.hasMoreBids && book.bids.length < MIN_KNOWN_LEVEL_COUNT) break;
      if (book.hasMoreAsks && book.asks.length < MIN_KNOWN_LEVEL_COUNT) break;
      yield { header, value: copyBook() };
    }
  }
}

/** Like an update, it is retried for `streamTimeoutMs`. Returns `undefined` after `signal`. */
async function readSnapshot(
  reader: Reader,
  market: number,
  signal?: AbortSignal,
): Promise<Verified<OrderBook> | undefined> {
  let failedAt: number | undefined;
  while (!signal?.aborted) {
    try {
      return await reader.readState(queryOrderBook(market, MAX_BOOK_DEPTH));
    } catch (error) {
      failedAt ??= performance.now();
      if (isFatalError(error) || performance.now() - failedAt > reader.settings.streamTimeoutMs) throw error;
      await sleepFor(RETRY_DELAY_MS);
    }
  }
  return undefined;
}

/** With `hasMore`, it ignores prices beyond the last level, because their neighbors are unknown. */
function applyChanges(
  bookSide: Side,
  levels: PriceLevel[],
  hasMore: boolean,
  changes: LevelChange[],
): PriceLevel[] {
  const compareLevels = (left: PriceLevel, right: PriceLevel) =>
    Number(left.price - right.price) * (bookSide === "buy" ? -1 : 1);
  const lastKnown = hasMore ? levels.at(-1) : undefined;
  const levelsByPrice = new Map(levels.map((level) => [level.price, level]));
  for (const { side, ...level } of changes) {
    if (side === bookSide && (!lastKnown || compareLevels(level, lastKnown) <= 0))
      levelsByPrice.set(level.price, level);
  }
  return [...levelsByPrice.values()].filter(({ quantity }) => quantity > 0n).sort(compareLevels);
}
