/**
 * The only source of `expired`. It requires the verified ID list of every block that could include the transaction:
 * from the start of its window to the end, or to a later transaction of its session. Transactions share the scans.
 */

import {
  isFatalError,
  type JonquilError,
  NoResponseError,
  toJonquilError,
  VerificationError,
} from "../errors.js";
import type { Hash } from "../formats/borsh.js";
import type { Reader } from "../reader.js";
import type { Endpoint } from "../transport/endpoint.js";
import { EndpointTurns } from "../transport/turns.js";
import { listRange, sleepFor, splitIntoChunks } from "../utilities.js";
import type { Verified } from "../verification/verifier.js";
import type { Submission } from "./submission.js";

interface Search {
  submission: Submission;
  /** No block up to this time includes the transaction. */
  absentUntil: number;
  /** The latest known epoch when `absentUntil` was established. A change proof can void the blocks behind it. */
  epoch?: number;
  isIncluded?: boolean;
  /** When the search began, last passed a block, or was voided by a change proof. */
  progressAt?: number;
  /** When the transaction was last looked up after a failed scan. */
  lookedUpAt: number;
  error?: JonquilError;
}

const SCAN_INTERVAL_MS = 200;
const CONCURRENT_CALL_COUNT = 16;
/** Searches that start within this time share a scan, so a pruned block fails no much later one. */
const GROUP_DURATION_US = 30_000_000;
/** The IDs of the newest lists stay in about 25 MB, because each later search starts at least 5 s in the past. */
const MAX_CACHED_ID_COUNT = 1 << 18;
/** What a list counts for besides its IDs, so that at most 2,048 are cached. */
const HEADER_ID_COUNT = 128;
/** Lookups of one transaction per `expiryTimeoutMs` while its scans fail. More would use up a rate limit. */
const FALLBACK_LOOKUP_COUNT = 3;

export class ExpiryScanner {
  /** When any search last got an ID list or a confirmation. */
  #progressAt = 0;
  #searches: Search[] = [];
  /** The verified lists of the epoch `#cachedEpoch`, by height. */
  readonly #cachedLists = new Map<number, Verified<Hash[]>>();
  #cachedEpoch = 0;
  readonly #added = new WeakSet<Submission>();
  readonly #reader: Reader;
  readonly #turns: EndpointTurns;

  constructor(reader: Reader) {
    this.#reader = reader;
    this.#turns = new EndpointTurns(reader.pool);
  }

  /** Settles `submission` once no further block can include it. It is then never refused. */
  async addSubmission(submission: Submission): Promise<void> {
    if (submission.isSettled || this.#added.has(submission)) return;
    this.#added.add(submission);
    submission.mayHaveSpread = true;
    const { transaction } = submission;
    if (!(await transaction.verifySignature(this.#reader.chainId))) {
      const message =
        "the signature is invalid: the bytes are damaged or of another chain, so the original may execute";
      submission.reportFailure("unknown", new VerificationError(message));
    } else if (this.#searches.push({ submission, absentUntil: 0, lookedUpAt: -Infinity }) === 1) {
      await this.#runScans();
    }
  }

  async #runScans(): Promise<void> {
    let tickedAt = performance.now();
    const timer = setInterval(() => {
      // A pause of this process is no failure of the endpoints.
      if (performance.now() - tickedAt > SCAN_INTERVAL_MS + this.#reader.settings.requestTimeoutMs)
        this.#progressAt = performance.now();
      tickedAt = performance.now();
      this.#failStalledSearches();
    }, SCAN_INTERVAL_MS);
    while (this.#searches.length > 0) {
      for (const group of this.#groupDueSearches()) {
        if (group.every(({ submission }) => submission.isSettled)) continue;
        await this.#scanBlocks(group).catch(async (error) => {
          for (const search of group) search.error = toJonquilError(error);
          await this.#fetchFallbackConfirmations(group);
        });
        const included = group.filter(({ submission, isIncluded }) => isIncluded && !submission.isSettled);
        await this.#fetchConfirmations(included);
        // A lookup that a rate limit has refused may have waited long for the others.
        if (included.some(({ submission }) => submission.isSettled))
          for (const search of included)
            search.progressAt = Math.max(search.progressAt ?? 0, this.#progressAt);
        for (const search of group) {
          // A scan reads no block for a search of an outdated epoch. The next one restarts that search.
          if (search.epoch !== this.#reader.verifier.committee.epoch) search.progressAt = performance.now();
          this.#checkTimeout(search);
        }
      }
      await sleepFor(SCAN_INTERVAL_MS);
      this.#searches = this.#searches.filter(({ submission }) => !submission.isSettled);
    }
    clearInterval(timer);
    this.#cachedLists.clear();
  }

  /** Applies `expiryTimeoutMs` during a scan, whose failovers can take far longer. It allows for at least one call. */
  #failStalledSearches(): void {
    const { expiryTimeoutMs, requestTimeoutMs } = this.#reader.settings;
    const now = performance.now();
    for (const search of this.#listDueSearches()) {
      const progressAt = Math.max(search.progressAt ?? now, this.#progressAt);
      if (now - progressAt > Math.max(expiryTimeoutMs, requestTimeoutMs)) this.#checkTimeout(search);
    }
  }

  #listDueSearches(): Search[] {
    const time = Math.max(this.#reader.clock.computeTime(), this.#reader.verifier.latestTime);
    const dueSearches = this.#searches.filter(
      ({ submission }) => submission.successorId || time >= submission.transaction.expiresAt,
    );
    for (const search of dueSearches) search.progressAt ??= performance.now();
    return dueSearches;
  }

  #groupDueSearches(): Search[][] {
    const { epoch } = this.#reader.verifier.committee;
    const groups = new Map<number, Search[]>();
    for (const search of this.#listDueSearches()) {
      const { transaction } = search.submission;
      if (search.epoch !== epoch)
        Object.assign(search, { epoch, absentUntil: transaction.validFrom - 1, isIncluded: false });
      const key = Math.floor(search.absentUntil / GROUP_DURATION_US);
      if (!groups.get(key)?.push(search)) groups.set(key, [search]);
    }
    return [...groups.values()];
  }

  async #scanBlocks(group: Search[]): Promise<void> {
    const { verifier } = this.#reader;
    const isOpen = ({ submission, isIncluded, epoch }: Search) =>
      !submission.isSettled && !isIncluded && epoch === verifier.committee.epoch;
    const startTime = group.reduce((time, { absentUntil }) => Math.min(time, absentUntil), Infinity);
    const findStart = (endpoint: Endpoint) => this.#reader.getHeightAtTime(Math.max(startTime, 0), endpoint);
    let height = (await this.#turns.runStep(findStart)).value + 1;
    const endHeight = verifier.highestHeight + 1;
    for (; height < endHeight && group.some(isOpen); height += CONCURRENT_CALL_COUNT) {
      const heights = listRange(height, Math.min(height + CONCURRENT_CALL_COUNT, endHeight));
      const { epoch } = verifier.committee;
      if (epoch !== this.#cachedEpoch) this.#cachedLists.clear();
      this.#cachedEpoch = epoch;
      const lists = new Map([...this.#cachedLists].filter(([key]) => heights.includes(key)));
      try {
        await this.#fetchLists(heights, lists);
        this.#cacheLists(lists);
      } finally {
        for (let block = lists.get(height); block; block = lists.get(block.header.height + 1))
          applyBlock(block, group.filter(isOpen));
      }
    }
  }

  #cacheLists(lists: Map<number, Verified<Hash[]>>): void {
    for (const [height, list] of lists) this.#cachedLists.set(height, list);
    let idCount = 0;
    for (const [height, { value }] of [...this.#cachedLists].sort(([left], [right]) => right - left)) {
      idCount += value.length + HEADER_ID_COUNT;
      if (idCount > MAX_CACHED_ID_COUNT) this.#cachedLists.delete(height);
    }
  }

  /** Repeats the calls that fail for as long as others succeed, because a rate limit admits only some at a time. */
  async #fetchLists(heights: number[], lists: Map<number, Verified<Hash[]>>): Promise<void> {
    const fetchList = async (height: number, endpoint: Endpoint) => {
      if (lists.has(height)) return;
      lists.set(height, await this.#reader.getTransactionIds(height, endpoint));
      this.#progressAt = performance.now();
    };
    while (lists.size < heights.length) {
      const previousCount = lists.size;
      const results = await this.#turns.runStep((endpoint) =>
        Promise.allSettled(heights.map((height) => fetchList(height, endpoint))),
      );
      const errors = results.flatMap((result) => (result.status === "rejected" ? [result.reason] : []));
      if (errors.some(isFatalError)) {
        lists.clear();
        throw errors.find(isFatalError);
      }
      if (lists.size === previousCount) throw errors[0];
    }
  }

  /** A node that lacks the start of a window may have the including block. */
  async #fetchFallbackConfirmations(group: Search[]): Promise<void> {
    const now = performance.now();
    const intervalMs = this.#reader.settings.expiryTimeoutMs / FALLBACK_LOOKUP_COUNT;
    const searches = group
      .filter(({ submission, lookedUpAt }) => !submission.isSettled && now - lookedUpAt > intervalMs)
      .sort((left, right) => left.lookedUpAt - right.lookedUpAt || 0)
      .slice(0, CONCURRENT_CALL_COUNT);
    for (const search of searches) search.lookedUpAt = now;
    await this.#fetchConfirmations(searches);
  }

  async #fetchConfirmations(searches: Search[]): Promise<void> {
    const fetchConfirmation = async (search: Search, endpoint: Endpoint) => {
      if (search.submission.isSettled) return;
      const { id, validFrom } = search.submission.transaction;
      try {
        await this.#reader.findTransaction(
          { id, validFrom, isIncluded: search.isIncluded },
          (confirmation) => search.submission.reportConfirmation(confirmation),
          endpoint,
        );
        if (search.submission.isSettled) this.#progressAt = performance.now();
      } catch (error) {
        search.error = toJonquilError(error);
      }
    };
    for (const chunk of splitIntoChunks(searches, CONCURRENT_CALL_COUNT))
      await this.#turns.runStep((endpoint) =>
        Promise.all(chunk.map((search) => fetchConfirmation(search, endpoint))),
      );
  }

  #checkTimeout({ submission, progressAt = 0, error }: Search): void {
    const { expiryTimeoutMs } = this.#reader.settings;
    if (isFatalError(error) || performance.now() - progressAt > expiryTimeoutMs) {
      submission.reportFailure(
        "unknown",
        error ?? new NoResponseError(`no endpoint has shown a new block for ${expiryTimeoutMs} ms`),
      );
    }
  }
}

/** `searches` have seen every earlier block that could include their transactions. */
function applyBlock({ header, value }: Verified<Hash[]>, searches: Search[]): void {
  const ids = new Set(value);
  const now = performance.now();
  for (const search of searches) {
    const { transaction, successorId } = search.submission;
    search.progressAt = now;
    if (ids.has(transaction.id)) search.isIncluded = true;
    else if (header.time >= transaction.expiresAt || (successorId && ids.has(successorId)))
      search.submission.reportExpiry();
    else search.absentUntil = Math.max(search.absentUntil, header.time);
  }
}
