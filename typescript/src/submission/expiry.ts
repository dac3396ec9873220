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
import { listRange, readClock, sleepFor, splitIntoChunks } from "../utilities.js";
import type { Verified } from "../verification/verifier.js";
import type { Submission } from "./submission.js";

interface Search {
  submission: Submission;
  /** No block up to this time includes the transaction. */
  absentUntil: number;
  /** The latest known epoch when `absentUntil` was established. A change proof can void the blocks behind it. */
  epoch?: number;
  isIncluded?: boolean;
  /** When the search began, or last passed a block. */
  progressAt?: number;
  error?: JonquilError;
}

const SCAN_INTERVAL_MS = 200;
const CONCURRENT_CALL_COUNT = 16;
/** Searches that start within this time share a scan, so a pruned block fails no much later one. */
const GROUP_DURATION_US = 30_000_000;

export class ExpiryScanner {
  #searches: Search[] = [];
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
    } else if (this.#searches.push({ submission, absentUntil: 0 }) === 1) {
      await this.#runScans();
    }
  }

  async #runScans(): Promise<void> {
    while (this.#searches.length > 0) {
      for (const group of this.#groupDueSearches()) {
        await this.#scanBlocks(group).catch(async (error) => {
          for (const search of group) search.error = toJonquilError(error);
          // A node that lacks the start of a window may have the including block.
          await this.#fetchConfirmations(group.slice(0, CONCURRENT_CALL_COUNT));
        });
        await this.#fetchConfirmations(group.filter(({ isIncluded }) => isIncluded));
        for (const search of group) this.#checkTimeout(search);
      }
      await sleepFor(SCAN_INTERVAL_MS);
      this.#searches = this.#searches.filter(({ submission }) => !submission.isSettled);
    }
  }

  #groupDueSearches(): Search[][] {
    const { epoch } = this.#reader.verifier.committee;
    const time = Math.max(readClock(), this.#reader.verifier.latestTime);
    const groups = new Map<number, Search[]>();
    for (const search of this.#searches) {
      const { transaction, successorId } = search.submission;
      if (!successorId && time < transaction.expiresAt) continue;
      search.progressAt ??= performance.now();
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
      const readLists = (endpoint: Endpoint) =>
        Promise.all(heights.map((height) => this.#reader.getTransactionIds(height, endpoint)));
      for (const block of await this.#turns.runStep(readLists)) {
        applyBlock(block, group.filter(isOpen));
      }
    }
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
