export function sleepFor(durationMs: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, Math.max(durationMs, 0)));
}

/** A timer that is later than this shows that the process was paused or busy. */
const MAX_TIMER_LAG_MS = 100;
const MAX_EXTENSION_COUNT = 3;

/**
 * Starts a timeout for a message of a node, and returns the function that ends it. It restarts at the time of
 * `getProgressAt`, and after a pause of the process, whose socket may hold the message.
 */
export function startTimeout(
  timeoutMs: number,
  onTimeout: () => void,
  getProgressAt = () => -Infinity,
): () => void {
  let timer: ReturnType<typeof setTimeout>;
  const startTimer = (delayMs: number, extensionCount: number) => {
    const dueAt = performance.now() + delayMs;
    timer = setTimeout(() => {
      const lagMs = performance.now() - dueAt;
      const remainingMs = Math.max(
        getProgressAt() + timeoutMs - dueAt - lagMs,
        lagMs > MAX_TIMER_LAG_MS ? lagMs : 0,
      );
      if (remainingMs <= 0 || extensionCount === MAX_EXTENSION_COUNT) onTimeout();
      else startTimer(Math.min(remainingMs, timeoutMs), extensionCount + 1);
    }, delayMs);
  };
  startTimer(timeoutMs, 0);
  return () => clearTimeout(timer);
}

/** Returns the result of `promise`, or `undefined` after `timeoutMs`. */
export function raceTimeout<T>(promise: Promise<T>, timeoutMs: number): Promise<T | undefined> {
  return new Promise((resolve, reject) => {
    const timer = setTimeout(() => resolve(undefined), Math.max(timeoutMs, 0));
    promise.then(resolve, reject).finally(() => clearTimeout(timer));
  });
}

/** Lets concurrent callers with the same key share one task. */
export class SharedTasks<K, T> {
  readonly #tasks = new Map<K, Promise<T>>();

  joinTask(key: K, startTask: () => Promise<T>): Promise<T> {
    const task = this.#tasks.get(key) ?? startTask().finally(() => this.#tasks.delete(key));
    this.#tasks.set(key, task);
    return task;
  }
}

export function splitIntoChunks<T>(items: readonly T[], chunkLength: number): T[][] {
  const length = Math.ceil(items.length / chunkLength);
  return Array.from({ length }, (_, index) => items.slice(index * chunkLength, (index + 1) * chunkLength));
}

/** Returns the integers from `start` up to but excluding `end`. */
export function listRange(start: number, end: number): number[] {
  return Array.from({ length: end - start }, (_, offset) => start + offset);
}

/** Returns the length of the prefix of `items` for which `isBefore` holds, by binary search. */
export function findPartitionPoint<T>(items: readonly T[], isBefore: (item: T) => boolean): number {
  let [start, end] = [0, items.length];
  while (start < end) {
    const middle = (start + end) >>> 1;
    if (isBefore(items[middle] as T)) start = middle + 1;
    else end = middle;
  }
  return start;
}

/** Inserts an entry, and evicts the oldest one beyond `maxSize`. */
export function setBounded<K, V>(map: Map<K, V>, key: K, value: V, maxSize: number): void {
  map.delete(key);
  map.set(key, value);
  if (map.size > maxSize) map.delete(map.keys().next().value as K);
}

export function checkInteger(name: string, value: number, minValue: number, maxValue = Infinity): number {
  if (Number.isSafeInteger(value) && value >= minValue && value <= maxValue) return value;
  const range = `at least ${minValue}${maxValue < Infinity ? ` and at most ${maxValue}` : ""}`;
  throw new RangeError(`${name} must be an integer of type number and ${range}, found ${value}`);
}

/** `otherOptions` is what remains of an options object after the known keys. */
export function rejectUnknownOptions(otherOptions: object): void {
  const [key] = Object.keys(otherOptions);
  if (key) throw new TypeError(`unknown option ${JSON.stringify(key)}`);
}
