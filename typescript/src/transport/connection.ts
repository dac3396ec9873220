/** JSON-RPC on one WebSocket. */

import {
  assertVerified,
  type JonquilError,
  NoResponseError,
  RpcError,
  toJonquilError,
  UnreachableError,
} from "../errors.js";
import { setBounded, startTimeout } from "../utilities.js";
import { MAX_MESSAGE_BYTES, measureMessage } from "./message-size.js";
import type { Socket } from "./socket.js";

export interface Subscriber<T> {
  /** While it is true, `closeWhenIdle` keeps the subscription, which must have its own timeout. */
  readonly awaitsFirstNotification?: boolean;
  onNotification(notification: T, byteCount: number): void;
  onClose(error: JonquilError): void;
}

interface PendingCall {
  onResult(result: unknown): void;
  onError(error: JonquilError): void;
  cancelTimeout(): void;
  startedAt: number;
  requiredHeight: number;
  /** What the connection had parsed when the call began. */
  parsedBytes: number;
}

/** Twice as many as a node remembers having sent, so none that it omits has been evicted. */
const MAX_CERTIFICATE_COUNT = 128;
/** That of almost 6,000 signers. */
export const MAX_CERTIFICATE_LENGTH = 1 << 19;

export class Connection {
  readonly createdAt = performance.now();
  closeError?: JonquilError;
  /** Counts the `sendTransactions` calls, which the node admits in this order. */
  nextSequence = 0;
  readonly #socket: Socket;
  readonly #calls = new Map<number, PendingCall>();
  readonly #subscribers = new Map<unknown, Subscriber<unknown>>();
  /** The requests that wait for the handshake. It is `undefined` afterwards. */
  #unsentRequests?: string[] = [];
  /** The unverified certified headers by height, which the node sends once, before the first answer that needs them. */
  readonly #certificates = new Map<number, string>();
  #openedAt = 0;
  /** When the node last answered the oldest call. Until then the later ones were behind it, and not late. */
  #progressAt = -Infinity;
  #nextId = 0;
  #parsedBytes = 0;
  #isDraining = false;

  constructor(
    socket: Socket,
    readonly connectTimeoutMs: number,
    private readonly onRoundTrip: (durationMs: number) => void,
  ) {
    this.#socket = socket;
    socket.addEventListener("open", () => {
      for (const request of this.#unsentRequests ?? []) socket.send(request);
      this.#unsentRequests = undefined;
      this.#openedAt = performance.now();
    });
    socket.addEventListener("message", ({ data }) => {
      try {
        this.#handleMessage(String(data));
      } catch (error) {
        this.close(toJonquilError(error));
      }
    });
    socket.addEventListener("error", ({ message }) =>
      this.#failConnection(message || "the WebSocket failed"),
    );
    socket.addEventListener("close", ({ code, reason }) =>
      this.#failConnection(`the WebSocket closed with status ${code} ${JSON.stringify(reason)}`),
    );
  }

  get isUsable(): boolean {
    return !this.closeError && !this.#isDraining;
  }

  /** A timeout closes the connection. `onResult` runs before the next message is handled. */
  callMethod<T>(
    method: string,
    params: object,
    timeoutMs: number,
    onResult?: (result: T) => void,
  ): Promise<T> {
    return new Promise((resolve, reject) => {
      if (this.closeError) throw this.closeError;
      const id = this.#nextId++;
      const request = JSON.stringify({ jsonrpc: "2.0", id, method, params });
      const delayMs = timeoutMs + (this.#unsentRequests ? this.connectTimeoutMs : 0);
      const { fromHeight = 1, minHeight = fromHeight - 1 } = params as Record<string, number | undefined>;
      this.#calls.set(id, {
        requiredHeight: minHeight,
        onResult(result) {
          onResult?.(result as T);
          resolve(result as T);
        },
        onError: reject,
        parsedBytes: this.#parsedBytes,
        startedAt: performance.now(),
        cancelTimeout: startTimeout(
          delayMs,
          () => this.#failConnection(`${method} timed out after ${delayMs} ms`),
          () => this.#progressAt,
        ),
      });
      if (this.#unsentRequests) this.#unsentRequests.push(request);
      else this.#socket.send(request);
    });
  }

  /** Calls `subscribe${topic}`, and returns the function that unsubscribes. */
  async openSubscription<T>(
    topic: string,
    params: object,
    timeoutMs: number,
    subscriber: Subscriber<T>,
  ): Promise<() => void> {
    const id = await this.callMethod(`subscribe${topic}`, params, timeoutMs, (result) =>
      this.#subscribers.set(result, subscriber),
    );
    return () => {
      // A failure needs no handling, because notifications without a subscriber are dropped.
      if (this.#subscribers.delete(id))
        this.callMethod(`unsubscribe${topic}`, [id], timeoutMs).catch(() => {});
    };
  }

  /**
   * Ends the subscriptions once the calls are answered, and closes the connection with the last one. A stream first gets one
   * notification, because replacements can be more frequent than the `idle` notifications of an account.
   */
  closeWhenIdle(): void {
    this.#isDraining = true;
    if (this.#calls.size > 0) return;
    const reason = "the connection was replaced after a failure of its node";
    for (const [id, subscriber] of this.#subscribers) {
      if (subscriber.awaitsFirstNotification) continue;
      this.#subscribers.delete(id);
      subscriber.onClose(new NoResponseError(reason));
    }
    if (this.#subscribers.size === 0) this.#failConnection(reason);
  }

  close(error: JonquilError): void {
    if (this.closeError) return;
    this.closeError = error;
    this.#socket.close();
    this.#socket.terminate?.();
    for (const call of this.#calls.values()) {
      call.cancelTimeout();
      call.onError(error);
    }
    for (const subscriber of this.#subscribers.values()) subscriber.onClose(error);
    this.#calls.clear();
    this.#subscribers.clear();
  }

  #failConnection(reason: string): void {
    this.close(this.#unsentRequests ? new UnreachableError(reason) : new NoResponseError(reason));
  }

  #handleMessage(text: string): void {
    if (this.closeError) return;
    // Earlier messages stay in memory while their verification waits for a call, which the node can withhold.
    const [oldestCall] = this.#calls.values();
    if (oldestCall && this.#parsedBytes - oldestCall.parsedBytes > MAX_MESSAGE_BYTES)
      throw new NoResponseError(`over ${MAX_MESSAGE_BYTES} bytes of other messages precede a response`);
    const byteCount = measureMessage(text);
    this.#parsedBytes += byteCount;
    const { id, method, result, error, params } = JSON.parse(text);
    if (method === "certificate") this.#storeCertificate(params);
    for (const answer of [result?.proof && result, result?.confirmation, params?.result]) {
      if (this.#certificates.has(answer?.height))
        answer.certifiedHeader ??= this.#certificates.get(answer.height);
    }
    if (params) this.#subscribers.get(params.subscription)?.onNotification(params.result, byteCount);
    const call = this.#calls.get(id);
    if (call) {
      if (error) call.onError(Object.assign(new RpcError(error), { requiredHeight: call.requiredHeight }));
      else call.onResult(result);
      call.cancelTimeout();
      this.#calls.delete(id);
      if (call === oldestCall) this.#progressAt = performance.now();
      this.onRoundTrip(performance.now() - Math.max(call.startedAt, this.#openedAt));
    }
    if (this.#isDraining) this.closeWhenIdle();
  }

  #storeCertificate({ height, certifiedHeader }: { height: number; certifiedHeader: unknown }): void {
    assertVerified(
      Number.isSafeInteger(height) &&
        typeof certifiedHeader === "string" &&
        certifiedHeader.length <= MAX_CERTIFICATE_LENGTH,
      `a certificate must have a height, and at most ${MAX_CERTIFICATE_LENGTH} characters`,
    );
    setBounded(this.#certificates, height, certifiedHeader, MAX_CERTIFICATE_COUNT);
  }
}
