export function sleepFor(durationMs: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, durationMs));
}

/** Returns the result of `promise`, or `undefined` after `timeoutMs`. */
export function raceTimeout<T>(promise: Promise<T>, timeoutMs: number): Promise<T | undefined> {
  return new Promise((resolve, reject) => {
    const timer = setTimeout(() => resolve(undefined), timeoutMs);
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
  map.set(key, value);
  if (map.size > maxSize) map.delete(map.keys().next().value as K);
}

export function checkInteger(name: string, value: number, minValue: number): number {
  if (Number.isSafeInteger(value) && value >= minValue) return value;
  throw new RangeError(`${name} must be an integer of type number and at least ${minValue}, found ${value}`);
}

/** `otherOptions` is what remains of an options object after the known keys. */
export function rejectUnknownOptions(otherOptions: object): void {
  const [key] = Object.keys(otherOptions);
  if (key) throw new TypeError(`unknown option ${JSON.stringify(key)}`);
}
