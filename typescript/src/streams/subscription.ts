import { type JonquilError, NoResponseError } from "../errors.js";
import type { Connection, Subscriber } from "../transport/connection.js";
import { startTimeout } from "../utilities.js";
import type { Notification, Topic } from "./topics.js";

const MAX_QUEUED_COUNT = 256;
const MAX_QUEUED_BYTES = 64 << 20;

export class NotificationTimeoutError extends NoResponseError {}

/** The bounded queue of one subscription. When it is full, it unsubscribes, and ends after what it holds. */
export class Subscription implements Subscriber<Notification> {
  awaitsFirstNotification = true;
  readonly #queue: { notification: Notification; byteCount: number }[] = [];
  readonly #opening: Promise<() => void>;
  #queuedBytes = 0;
  #isClosed = false;
  #error?: JonquilError;
  #wakeReceiver?: () => void;

  constructor(connection: Connection, topic: Topic<unknown>, fromHeight: number, timeoutMs: number) {
    this.#opening = connection.openSubscription(topic.name, { ...topic.params, fromHeight }, timeoutMs, this);
    this.#opening.catch((error) => this.onClose(error));
  }

  onNotification(notification: Notification, byteCount: number): void {
    this.awaitsFirstNotification = false;
    if (this.#isClosed) return;
    this.#queue.push({ notification: { ...notification }, byteCount });
    this.#queuedBytes += byteCount;
    if (this.#queue.length >= MAX_QUEUED_COUNT || this.#queuedBytes >= MAX_QUEUED_BYTES) this.close();
    this.#wakeReceiver?.();
  }

  onClose(error: JonquilError): void {
    this.#error ??= error;
    this.close();
  }

  /** Returns `undefined` at the end of a subscription that was closed without an error. */
  async receiveNotification(timeoutMs: number): Promise<Notification | undefined> {
    if (this.#queue.length === 0 && !this.#isClosed) {
      const cancelTimeout = startTimeout(timeoutMs, () =>
        this.onClose(new NotificationTimeoutError(`no notification for ${timeoutMs} ms`)),
      );
      await new Promise<void>((resolve) => {
        this.#wakeReceiver = resolve;
      });
      cancelTimeout();
    }
    const item = this.#queue.shift();
    if (!item && this.#error) throw this.#error;
    this.#queuedBytes -= item?.byteCount ?? 0;
    return item?.notification;
  }

  close(): void {
    this.#isClosed = true;
    this.awaitsFirstNotification = false;
    this.#opening.then(
      (unsubscribe) => unsubscribe(),
      () => {},
    );
    this.#wakeReceiver?.();
  }
}
