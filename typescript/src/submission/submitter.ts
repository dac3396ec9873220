/** Batches the sends of all queues into `sendTransactions` calls, and verifies the confirmations. */

import {
  assertVerified,
  isFatalError,
  type JonquilError,
  NoResponseError,
  RpcError,
  type RpcErrorObject,
} from "../errors.js";
import type { Address, Hash } from "../formats/borsh.js";
import type { BlockHeader } from "../formats/consensus.js";
import type { Transaction } from "../formats/transaction.js";
import type { Reader, TransactionResult } from "../reader.js";
import type { Connection } from "../transport/connection.js";
import type { Endpoint } from "../transport/endpoint.js";
import { MAX_MESSAGE_BYTES } from "../transport/message-size.js";
import { splitIntoChunks } from "../utilities.js";
import { type ConfirmationBatch, verifyReceipts } from "../verification/confirmation.js";
import type { Delivery, Send } from "./delivery.js";
import { ExpiryScanner } from "./expiry.js";
import { SendQueue } from "./send-queue.js";
import { claimFirstSubmission } from "./signing.js";
import { type Outcome, Submission } from "./submission.js";

interface SendResult {
  result?: TransactionResult;
  error?: RpcErrorObject;
}

/** With transactions of 8 KiB and their skips, a call stays below the limit of 2 MiB. */
const MAX_SENDS_PER_CALL = 128;
const COALESCING_INTERVAL_MS = 4;
const TIMEOUT_RESOLUTION_MS = 50;
const BLOCK_TIME_POLL_INTERVAL_MS = 100;
/** An error of any other kind does not show that the node has refused the transaction. */
const REFUSAL_KINDS = [
  "ChainStalled",
  "NodeBehind",
  "MempoolFull",
  "RateLimited",
  "HistoryPruned",
  "InvalidTransaction",
  "PredecessorMissing",
  "InvalidParams",
];

export class Submitter {
  readonly #submissions = new Map<Hash, Delivery>();
  readonly #resolutions = new Set<Submission>();
  readonly #queues = new Map<string, SendQueue>();
  readonly #subscriptions = new WeakMap<Connection, Promise<unknown>>();
  readonly #scanner: ExpiryScanner;
  readonly #reader: Reader;
  #timer?: ReturnType<typeof setTimeout>;
  #isFlushScheduled = false;
  #flushedAt = 0;
  #nextPollAt = 0;

  constructor(reader: Reader) {
    this.#reader = reader;
    this.#scanner = new ExpiryScanner(reader);
  }

  submitTransaction(transaction: Transaction): Promise<Outcome> {
    const { id, signer, sessionId } = transaction;
    let submission = this.#submissions.get(id);
    const mayHaveSpread = !claimFirstSubmission(transaction);
    if (!submission) {
      const queue = sessionId === undefined ? this.#getQueue(id) : this.getSessionQueue(signer, sessionId);
      submission = queue.addTransaction(transaction, mayHaveSpread);
      this.#submissions.set(id, submission);
      void submission.outcome.then(() => this.#submissions.delete(id));
      this.#scheduleFlush();
    }
    // A restored copy may have been sent elsewhere. A repeated submission of the same object shares its outcome.
    submission.mayHaveSpread ||= mayHaveSpread && transaction !== submission.transaction;
    return submission.outcome;
  }

  resolveTransaction(transaction: Transaction): Promise<Outcome> {
    const submission = new Submission(transaction, true);
    this.#resolutions.add(submission);
    void this.#scanner.addSubmission(submission);
    return submission.outcome.finally(() => this.#resolutions.delete(submission));
  }

  getSessionQueue(signer: Address, sessionId: bigint): SendQueue {
    return this.#getQueue(`${signer.toLowerCase()} ${sessionId}`);
  }

  /** Reports every pending outcome as `unknown`. */
  failSubmissions(error: JonquilError): void {
    for (const submission of [...this.#submissions.values(), ...this.#resolutions])
      submission.reportFailure("unknown", error);
  }

  #getQueue(key: string): SendQueue {
    const queue =
      this.#queues.get(key) ?? new SendQueue(this.#reader, this.#scanner, () => this.#scheduleFlush());
    this.#queues.set(key, queue);
    return queue;
  }

  #scheduleFlush(): void {
    if (this.#isFlushScheduled) return;
    this.#isFlushScheduled = true;
    clearTimeout(this.#timer);
    setTimeout(
      () => this.#flushQueues(),
      Math.max(0, this.#flushedAt + COALESCING_INTERVAL_MS - performance.now()),
    );
  }

  #flushQueues(): void {
    this.#isFlushScheduled = false;
    const sends = [...this.#queues.values()].flatMap((queue) => queue.collectSends());
    for (const [key, queue] of this.#queues) {
      if (queue.order.slots.length === 0) this.#queues.delete(key);
      else if (performance.now() >= this.#nextPollAt && queue.needsBlockTime) void this.#pollBlockTime();
    }
    for (const endpoint of new Set(sends.map((send) => send.endpoint))) {
      const chunks = splitIntoChunks(
        sends.filter((send) => send.endpoint === endpoint),
        MAX_SENDS_PER_CALL,
      );
      for (const chunk of chunks) void this.#sendChunk(endpoint, chunk);
    }
    this.#flushedAt = performance.now();
    if (this.#submissions.size > 0)
      this.#timer = setTimeout(() => this.#scheduleFlush(), TIMEOUT_RESOLUTION_MS);
  }

  async #pollBlockTime(): Promise<void> {
    const startedAt = performance.now();
    this.#nextPollAt = Infinity;
    await this.#reader.getLatestHeader().catch((error) => isFatalError(error) && this.failSubmissions(error));
    this.#nextPollAt = startedAt + BLOCK_TIME_POLL_INTERVAL_MS;
    this.#scheduleFlush();
  }

  async #sendChunk(endpoint: Endpoint, sends: Send[]): Promise<void> {
    const transactions = sends.flatMap((send) =>
      send.transactions.map((transaction) => transaction.toBase64()),
    );
    let isSent = false;
    let refusals: (RpcError | undefined)[];
    try {
      const connection = endpoint.getConnection();
      const subscription = this.#subscribeConfirmations(connection, endpoint);
      if (!sends.every(({ isUrgent }) => isUrgent)) await subscription;
      isSent = !connection.closeError;
      const params = { transactions, sequence: connection.nextSequence++ };
      const results = await connection.callMethod<SendResult[]>(
        "sendTransactions",
        params,
        this.#reader.settings.requestTimeoutMs,
      );
      assertVerified(
        results.length === transactions.length,
        `expected ${transactions.length} results, found ${results.length}`,
      );
      refusals = results.map(({ error }) => (error ? new RpcError(error) : undefined));
      const batches = results.flatMap(({ result }) => result?.confirmation ?? []);
      assertVerified(
        batches.every((batch) => batch.transactions.length === 1),
        "the confirmation of a result must have one transaction",
      );
      await this.#handleConfirmations(batches, endpoint);
    } catch (cause) {
      const error = this.#reportError(cause, endpoint);
      for (const send of sends) send.onError(error, !isSent || isRefusal(error));
      return;
    }
    let resultCount = 0;
    for (const send of sends) {
      // The result of a skip does not count.
      resultCount += send.transactions.length;
      const refusal = refusals[resultCount - 1];
      const error = refusal && endpoint.reportError(refusal);
      if (error) send.onError(error, isRefusal(error));
      else send.onAccepted();
    }
  }

  #subscribeConfirmations(connection: Connection, endpoint: Endpoint): Promise<unknown> {
    const known = this.#subscriptions.get(connection);
    if (known) return known;
    let unverifiedBytes = 0;
    const handleBatch = async (batch: ConfirmationBatch, byteCount: number) => {
      try {
        unverifiedBytes += byteCount;
        if (unverifiedBytes > MAX_MESSAGE_BYTES)
          throw new NoResponseError(`over ${MAX_MESSAGE_BYTES} bytes of confirmations await verification`);
        await this.#handleConfirmations([batch], endpoint);
        unverifiedBytes -= byteCount;
      } catch (cause) {
        connection.close(this.#reportError(cause, endpoint));
      }
    };
    const subscription = connection.openSubscription<ConfirmationBatch>(
      "Confirmations",
      {},
      this.#reader.settings.requestTimeoutMs,
      {
        onNotification: (batch, byteCount) => void handleBatch(batch, byteCount),
        onClose: () => {
          for (const queue of this.#queues.values()) queue.handleDisconnection(endpoint);
        },
      },
    );
    subscription.catch(() => this.#subscriptions.delete(connection));
    this.#subscriptions.set(connection, subscription);
    return subscription;
  }

  /** Of several batches of one height, only the first has the certified header. */
  async #handleConfirmations(batches: ConfirmationBatch[], source: Endpoint): Promise<void> {
    const headers = new Map<number, BlockHeader>();
    try {
      for (const batch of batches) {
        const header = headers.get(batch.height) ?? (await this.#reader.verifier.verifyHeader(batch, source));
        headers.set(batch.height, header);
        for (const confirmation of verifyReceipts(header, batch)) {
          const delivery = this.#submissions.get(confirmation.transactionId);
          if (!delivery) continue;
          delivery.confirmingEndpoint ??= source;
          delivery.reportConfirmation(confirmation);
        }
      }
    } catch (cause) {
      // The refusal of a call for change proofs must not pass for that of a transaction.
      throw cause instanceof RpcError
        ? new NoResponseError(`a confirmation lacks its proofs: ${cause.message}`, { cause })
        : cause;
    }
  }

  #reportError(cause: unknown, endpoint: Endpoint): JonquilError {
    const error = endpoint.reportError(cause);
    if (isFatalError(error)) this.failSubmissions(error);
    return error;
  }
}

function isRefusal(error: JonquilError): boolean {
  return error instanceof RpcError && REFUSAL_KINDS.includes(error.kind);
}
