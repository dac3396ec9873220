import { setTimeout as sleepFor } from "node:timers/promises";

/** The timeout of the test bounds the wait. */
export async function waitUntil(condition) {
  while (!(await condition())) await sleepFor(20);
}

/** `Promise.withResolvers` needs Node.js 22. */
export function createDeferred() {
  let resolve;
  const promise = new Promise((resolvePromise) => {
    resolve = resolvePromise;
  });
  return { promise, resolve };
}

export function buildTransfer(key, amount = 1n) {
  return { op: "transfer", to: key.address, asset: 0, amount };
}

/** Returns the items of `iterable`, up to and including the first for which `isLast` holds. */
export async function collectItems(iterable, isLast = () => false) {
  const items = [];
  for await (const item of await iterable) {
    items.push(item);
    if (isLast(item, items.length)) break;
  }
  return items;
}

/** Returns the updates of `stream` until it has reached `height`. */
export function collectUpdates(stream, height) {
  return collectItems(stream, ({ header }) => header.height >= height);
}
