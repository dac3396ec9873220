/** Limits the open calls of an external signer, because a hardware wallet rejects a call while another is open. */

import { type Signer, SigningKey } from "../formats/keys.js";
import { checkInteger } from "../utilities.js";

const MIN_TIMEOUT_MS = 5000;
const MAX_TIMEOUT_MS = 60_000;
const TIMEOUT_RESOLUTION_MS = 50;

/** A removal passes the earlier calls of its own session, whose transactions then expire, after this share of its lifetime. */
const MAX_WAIT_FACTOR = 0.75;

interface CallOptions {
  /** It is absent for version 1 transactions, whose calls keep their order like those of one session. */
  sessionId?: bigint;
  /** Only a removal or a skip has it, and passes the calls of other sessions. */
  urgentLifetimeMs?: number;
  isNeeded?: () => boolean;
}

interface WaitingCall extends CallOptions {
  queuedAt: number;
  beginCall(): void;
}

const queues = new WeakMap<Signer, SignerQueue>();

class SignerQueue {
  /** Twice the longest call that the signer has answered, so that a slow one gets no concurrent calls. */
  #timeoutMs = MIN_TIMEOUT_MS;
  #freeCount: number;
  readonly #waitingCalls = new Set<WaitingCall>();

  constructor(private readonly signer: Signer) {
    this.#freeCount = checkInteger("maxConcurrentCalls", signer.maxConcurrentCalls ?? 1, 1);
  }

  /** After its timeout, a call no longer delays the next one, and fails if it has `isNeeded`. */
  async signBytes(bytes: Uint8Array, options: CallOptions): Promise<Uint8Array> {
    const [{ isNeeded }, queuedAt] = [options, performance.now()];
    if (this.#freeCount > 0) this.#freeCount--;
    else await new Promise<void>((beginCall) => this.#waitingCalls.add({ ...options, queuedAt, beginCall }));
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
    const call = this.#selectNextCall();
    if (call && this.#waitingCalls.delete(call)) call.beginCall();
    else this.#freeCount++;
  }

  /** Returns an urgent call that can begin, or else the first one that such a call waits for, or else the oldest. */
  #selectNextCall(): WaitingCall | undefined {
    const firstCalls = new Map<bigint | undefined, WaitingCall>();
    let blockingCall: WaitingCall | undefined;
    for (const call of this.#waitingCalls) {
      const first = firstCalls.get(call.sessionId) ?? call;
      firstCalls.set(call.sessionId, first);
      if (call.urgentLifetimeMs === undefined) continue;
      if (call === first || performance.now() - call.queuedAt >= MAX_WAIT_FACTOR * call.urgentLifetimeMs)
        return call;
      blockingCall ??= first;
    }
    return blockingCall ?? firstCalls.values().next().value;
  }
}

/**
 * Returns `signer` behind its queue. The client passes `isNeeded` with a call of its own, which it can repeat. A call of
 * the program has none, and takes an answer however late, because a user may have to approve it.
 */
export function queueSigner(signer: Signer, options: CallOptions): Signer {
  if (signer instanceof SigningKey) return signer;
  const queue = queues.get(signer) ?? new SignerQueue(signer);
  queues.set(signer, queue);
  return { address: signer.address, signBytes: (bytes) => queue.signBytes(bytes, options) };
}
