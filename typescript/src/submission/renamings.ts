/**
 * The replacements of a session that change an order ID. The chain stores no alias for one that is skipped, so a cancel
 * of its new ID would leave the old order open.
 */

import {
  cancelsOrder,
  findPlacedOrder,
  isSameOrder,
  listItems,
  type Operation,
  type OrderKey,
} from "../formats/payload.js";
import type { SessionOrder, Slot } from "./session-order.js";

export interface Renaming {
  oldKey: OrderKey;
  newKey: OrderKey;
  order: SessionOrder;
  slot: Slot;
  /** The latest unresolved renaming that leads to `oldKey`. */
  previous?: Renaming;
  /** The later transactions that cancel `oldKey`. */
  cancels: Slot[];
  /** The later transactions that place an order with each key. */
  oldKeyReuses: Slot[];
  newKeyReuses: Slot[];
  isEvicted?: boolean;
}

/** Beyond it, the oldest are forgotten. */
const MAX_RENAMING_COUNT = 4096;

/** Whether no order can still have `oldKey` for lack of this renaming. */
export function isResolved({ slot, cancels, isEvicted }: Renaming): boolean {
  return Boolean(isEvicted || slot.isConfirmed || cancels.some((cancel) => cancel.isConfirmed));
}

/** An abandoned order has given its key to no other order, unless it is confirmed after all. */
export function isReused(reuses: Slot[]): boolean {
  return reuses.some((slot) => slot.isConfirmed || !slot.isAbandoned);
}

export class Renamings {
  /** In signing order. */
  #renamings: Renaming[] = [];

  /** Records a transaction that is being signed. Returns the earlier renamings that lead to an ID that it cancels. */
  recordSigning(order: SessionOrder, slot: Slot, operation: Operation): Renaming[] {
    this.#removeResolved();
    const reached = new Set<Renaming>();
    const canAbort = operation.op === "batch" && operation.mode === "all_or_nothing";
    for (const item of listItems(operation)) {
      const key = findPlacedOrder(item);
      if (!key) {
        // A cancel that misses its order aborts such a batch, whereas a cancel-all succeeds.
        if (!canAbort || item.op === "cancel_all") this.#recordCancel(slot, item, reached, canAbort);
      } else if (item.op !== "replace") this.#recordReuse(slot, key);
      else if (key.orderId !== item.orderId) {
        const oldKey = { market: item.market, orderId: item.orderId };
        const previous = this.#renamings.findLast(
          (it) => !isReused(it.newKeyReuses) && isSameOrder(it.newKey, oldKey),
        );
        this.#recordReuse(slot, key);
        this.#renamings.push({
          oldKey,
          newKey: key,
          order,
          slot,
          previous,
          cancels: [],
          oldKeyReuses: [],
          newKeyReuses: [],
        });
      }
    }
    return [...reached].filter((renaming) => renaming.slot !== slot);
  }

  #recordCancel(slot: Slot, item: Operation, reached: Set<Renaming>, canAbort: boolean): void {
    for (const renaming of this.#renamings) {
      if (canAbort && cancelsOrder(item, renaming.oldKey)) continue;
      if (cancelsOrder(item, renaming.oldKey))
        renaming.cancels = [...renaming.cancels.filter((cancel) => !cancel.isAbandoned), slot];
      if (isReused(renaming.newKeyReuses) || !cancelsOrder(item, renaming.newKey)) continue;
      for (let link: Renaming | undefined = renaming; link && !reached.has(link); link = link.previous)
        reached.add(link);
    }
  }

  /** From now on `key` may name another order. */
  #recordReuse(slot: Slot, key: OrderKey): void {
    const addReuse = (reuses: Slot[]) =>
      reuses.some((it) => it.isConfirmed) ? reuses : [...reuses.filter((it) => !it.isAbandoned), slot];
    for (const renaming of this.#renamings) {
      if (isSameOrder(renaming.oldKey, key)) renaming.oldKeyReuses = addReuse(renaming.oldKeyReuses);
      if (isSameOrder(renaming.newKey, key)) renaming.newKeyReuses = addReuse(renaming.newKeyReuses);
    }
  }

  #removeResolved(): void {
    for (const evicted of this.#renamings.splice(0, this.#renamings.length - MAX_RENAMING_COUNT))
      evicted.isEvicted = true;
    // A resolved one still leads from its new ID to an unresolved predecessor.
    this.#renamings = this.#renamings.filter((renaming) => {
      while (renaming.previous && isResolved(renaming.previous))
        renaming.previous = renaming.previous.previous;
      return renaming.previous !== undefined || !isResolved(renaming);
    });
  }
}
