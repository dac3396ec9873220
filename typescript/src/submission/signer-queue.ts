/** Limits the open calls of an external signer, because a hardware wallet rejects a call while another is open. */

import { type Signer, SigningKey } from "../formats/keys.js";
import { checkInteger } from "../utilities.js";

const MIN_TIMEOUT_MS = 5000;
const MAX_TIMEOUT_MS = 60_000;
const TIMEOUT_RESOLUTION_MS = 50;

const queues = new WeakMap<Signer, SignerQueue>();

class SignerQueue {
  /** Twice the longest call that the signer has answered, so that a slow one gets no concurrent calls. */
  #timeoutMs = MIN_TIMEOUT_MS;
  #freeCount: number;
  readonly #waitingCalls = new Set<() => void>();

  constructor(private readonly signer: Signer) {
    this.#freeCount = checkInteger("maxConcurrentCalls", signer.maxConcurrentCalls ?? 1, 1);
  }

  /** After its timeout, a call no longer delays the next one, and fails if it has `isNeeded`. */
  async signBytes(bytes: Uint8Array, isNeeded?: () => boolean): Promise<Uint8Array> {
    if (this.#freeCount > 0) this.#freeCount--;
    else await new Promise<void>((resolve) => this.#waitingCalls.add(resolve));
    const startedAt = performance.now();
    const signing = (async () => {
      if (isNeeded?.() === false) throw new Error("the signature is no longer needed");
      const signature = await this.signer.signBytes(bytes);
      const timeoutMs = Math.max(this.#timeoutMs, 2 * (performance.now() - startedAt));
      this.#timeoutMs = Math.min(timeoutMs, MAX_TIMEOUT_MS);
      return signature;
    })();
    let timer: ReturnType<typeof setInterval> | undefined;
    const timeout = new Promise<undefined>((resolve) => {
      const checkTimeout = () => performance.now() - startedAt > this.#timeoutMs && resolve(undefined);
      timer = setInterval(checkTimeout, TIMEOUT_RESOLUTION_MS);
    });
    const signature = await Promise.race([signing, timeout]).finally(() => {
      clearInterval(timer);
      this.#beginNextCall();
    });
    if (!signature && isNeeded) throw new Error(`signBytes timed out after ${this.#timeoutMs} ms`);
    return signing;
  }

  #beginNextCall(): void {
    const [beginCall] = this.#waitingCalls;
    if (beginCall && this.#waitingCalls.delete(beginCall)) beginCall();
    else this.#freeCount++;
  }
}

/**
 * Returns `signer` behind its queue. The client passes `isNeeded` with a call of its own, which it can repeat. A call of
 * the program has none, and takes an answer however late, because a user may have to approve it.
 */
export function queueSigner(signer: Signer, isNeeded?: () => boolean): Signer {
  if (signer instanceof SigningKey) return signer;
  const queue = queues.get(signer) ?? new SignerQueue(signer);
  queues.set(signer, queue);
  return { address: signer.address, signBytes: (bytes) => queue.signBytes(bytes, isNeeded) };
}
