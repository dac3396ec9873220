/**
 * The replacements of one signer that change an order ID, until a verified receipt shows that the chain has had them. The
 * chain stores no alias for one that never executes, so each transaction states the former IDs of the IDs that it cancels
 * or takes, and the chain decides which orders those name. The Rust client has the same rules.
 */

import {
  cancelsOrder,
  type FormerId,
  findPlacedOrder,
  isRenaming,
  isSameOrder,
  listItems,
  type Operation,
  type OrderKey,
} from "../formats/payload.js";
import type { Receipt } from "../formats/receipt.js";

/** Its key has the old ID. */
interface Renaming extends OrderKey {
  validFrom: number;
  /** The reading of the clock at its signing. */
  signedAt: number;
  /** Its `validFrom`, unless the clock has stepped back since the signing of its order. */
  signedBefore: number;
  /** No transaction with a lower `validFrom` means its order. It is 0 unless the renaming is post-dated. */
  appliesFrom: number;
  /** Its own new ID, and those of the replacements that continue it. */
  newIds: bigint[];
}

/** A transaction that is being signed. */
export interface Signing {
  operation: Operation;
  validFrom: number;
  /** The reading of the clock. */
  now: number;
  /** The orders that were signed before a step back of the clock, and have no lower `validFrom`. */
  aheadOrders: (OrderKey & { validFrom: number })[];
  /** The number of former IDs that it can have. */
  capacity: number;
}

/** At twice this count, all but this many with the highest `validFrom` are forgotten. */
const MAX_RENAMING_COUNT = 4096;
/** Beyond it, a renaming loses its oldest new ID. */
const MAX_NEW_ID_COUNT = 64;
/** A transaction with such a reason has executed no item. */
const TRANSACTION_FAILURES = ["insufficient_fee", "malformed_payload", "unauthorized_key", "no_account"];

/** A `validFrom` that follows the clock is at most this old. */
const MAX_CLOCK_DISTANCE_US = 10_000_000;

/** Returns the `signedBefore` of a renaming of `key` in the transaction of `signing`. */
function computeBound({ aheadOrders, validFrom }: Signing, key: OrderKey): number {
  const ahead = aheadOrders.filter((order) => isSameOrder(order, key));
  return ahead.reduce((time, order) => Math.max(time, order.validFrom + 1), validFrom);
}

/** The renamings that have each order ID. */
class RenamingIndex {
  readonly #sets = new Map<bigint, Set<Renaming>>();

  /** Without `market`, returns those of all markets. */
  listRenamings(market: number | undefined, orderId: bigint): Renaming[] {
    return [...(this.#sets.get(orderId) ?? [])].filter((it) => it.market === (market ?? it.market));
  }

  addRenaming(orderId: bigint, renaming: Renaming): void {
    this.#sets.set(orderId, (this.#sets.get(orderId) ?? new Set()).add(renaming));
  }

  removeRenaming(orderId: bigint, renaming: Renaming): void {
    const set = this.#sets.get(orderId);
    if (set?.delete(renaming) && set.size === 0) this.#sets.delete(orderId);
  }
}

export class Renamings {
  readonly #renamings = new Set<Renaming>();
  readonly #oldIds = new RenamingIndex();
  readonly #newIds = new RenamingIndex();
  #maxSignedAt = 0;

  get isEmpty(): boolean {
    return this.#renamings.size === 0;
  }

  /** Records the renamings of a transaction, and returns the former IDs to sign with it. */
  recordSigning(signing: Signing): FormerId[] {
    this.#followClock(signing);
    const items = listItems(signing.operation);
    let statements = items.flatMap((item, itemIndex) =>
      this.#recordItem(item, signing).map((renaming) => ({ renaming, item, itemIndex })),
    );
    // An order has the old ID of the first renaming that has not executed. That is an old one after an outage, and a new
    // one if the receipts go to another process.
    statements.sort(
      ({ renaming: left, itemIndex: leftIndex }, { renaming: right, itemIndex: rightIndex }) =>
        left.signedBefore - right.signedBefore ||
        leftIndex - rightIndex ||
        left.market - right.market ||
        Number(left.orderId - right.orderId),
    );
    if (statements.length > signing.capacity) {
      // Of the attempts to rename one order, the latest names it too.
      const keys = statements.map(
        ({ renaming, itemIndex }) => `${itemIndex} ${renaming.market} ${renaming.orderId}`,
      );
      const lastIndexes = new Set(new Map(keys.map((key, index) => [key, index])).values());
      statements = statements.filter((_, index) => lastIndexes.has(index));
    }
    const excess = Math.max(0, statements.length - signing.capacity);
    for (const { renaming, item } of statements.splice(Math.ceil((statements.length - excess) / 2), excess)) {
      const placed = findPlacedOrder(item);
      // The chain cannot end an omitted one. A replacement that continues it gives the ID to the same order.
      const isContinued =
        item.op === "replace" && [renaming.orderId, ...renaming.newIds].includes(item.orderId);
      if (placed && !isContinued) this.#removeNewId(renaming, placed.orderId);
    }
    this.#evictRenamings();
    return statements.map(({ renaming: { market, orderId, signedBefore }, itemIndex }) => ({
      itemIndex,
      market,
      orderId,
      signedBefore,
    }));
  }

  /** Forgets what the chain has had with a transaction. `receipt` must be verified. */
  recordReceipt(validFrom: number, operation: Operation, formerIds: FormerId[], receipt: Receipt): void {
    const results = receipt.result === "batch" ? receipt.results : [receipt];
    const ended = formerIds.flatMap(({ itemIndex, market, orderId, signedBefore }) => {
      const result = results[itemIndex];
      if (!result || "reason" in result) return [];
      return this.#oldIds.listRenamings(market, orderId).filter((it) => it.signedBefore === signedBefore);
    });
    // A replacement that fails leaves an alias. An order that was signed ahead can still execute, and gets none then.
    if (receipt.result !== "failure" || !TRANSACTION_FAILURES.includes(receipt.reason)) {
      for (const { market, orderId } of listItems(operation).filter(isRenaming)) {
        const renamings = this.#oldIds.listRenamings(market, orderId);
        ended.push(...renamings.filter((it) => it.validFrom === validFrom && it.signedBefore === validFrom));
      }
    }
    for (const renaming of ended) this.#removeRenaming(renaming);
  }

  /**
   * After a step back of the clock, a renaming counts as signed directly before an order with one of its IDs, which it would
   * otherwise name. No other signing moves it, because the new reading may be the wrong one.
   */
  #followClock(signing: Signing): void {
    const { validFrom, now } = signing;
    if (now >= this.#maxSignedAt || validFrom > now || now >= validFrom + MAX_CLOCK_DISTANCE_US) return;
    const placedIds = listItems(signing.operation).flatMap((item) => findPlacedOrder(item)?.orderId ?? []);
    for (const renaming of this.#renamings) {
      const hasId = (orderId: bigint) => orderId === renaming.orderId || renaming.newIds.includes(orderId);
      if (renaming.signedAt > now && renaming.appliesFrom === 0 && placedIds.some(hasId))
        renaming.signedBefore = Math.min(renaming.signedBefore, computeBound(signing, renaming));
    }
  }

  /** Returns the renamings that `item` must state. */
  #recordItem(item: Operation, signing: Signing): Renaming[] {
    if (item.op === "cancel") return this.#findRenamings(item.market, item.orderId, signing);
    if (item.op === "place") return this.#takeId(item.orderId, signing);
    if (isRenaming(item)) {
      const ended = this.#takeId(item.newOrderId, signing);
      this.#insertRenaming(item, item.newOrderId, signing);
      return ended;
    }
    if (item.op !== "cancel_all") return [];
    return [...this.#renamings].filter(
      (renaming) =>
        !cancelsOrder(item, { market: renaming.market, orderId: 0n }) &&
        renaming.appliesFrom <= signing.validFrom &&
        renaming.newIds.some((orderId) => cancelsOrder(item, { market: renaming.market, orderId })),
    );
  }

  #findRenamings(market: number | undefined, newId: bigint, { validFrom }: Signing): Renaming[] {
    return this.#newIds.listRenamings(market, newId).filter(({ appliesFrom }) => appliesFrom <= validFrom);
  }

  /**
   * Returns the renamings that the chain ends if an order of any market gets `newId`. The others lose that ID now: those
   * that have been continued with a later ID, and those of an order that is ahead.
   */
  #takeId(newId: bigint, signing: Signing): Renaming[] {
    for (const renaming of this.#findRenamings(undefined, newId, signing)) {
      if (renaming.newIds.at(-1) !== newId || renaming.signedBefore > signing.validFrom)
        this.#removeNewId(renaming, newId);
    }
    return this.#findRenamings(undefined, newId, signing);
  }

  #insertRenaming({ market, orderId }: OrderKey, newId: bigint, signing: Signing): void {
    const { validFrom, now } = signing;
    this.#maxSignedAt = Math.max(this.#maxSignedAt, now);
    const own = this.#oldIds.listRenamings(market, orderId).find((it) => it.validFrom === validFrom) ?? {
      market,
      orderId,
      validFrom,
      signedAt: now,
      signedBefore: computeBound(signing, { market, orderId }),
      appliesFrom: validFrom > now ? validFrom : 0,
      newIds: [],
    };
    this.#renamings.add(own);
    this.#oldIds.addRenaming(orderId, own);
    for (const renaming of [...this.#findRenamings(market, orderId, signing), own]) {
      renaming.newIds = [...renaming.newIds.filter((id) => id !== newId), newId];
      this.#newIds.addRenaming(newId, renaming);
      for (const id of renaming.newIds.slice(0, -MAX_NEW_ID_COUNT)) this.#removeNewId(renaming, id);
    }
  }

  #removeNewId(renaming: Renaming, newId: bigint): void {
    renaming.newIds = renaming.newIds.filter((id) => id !== newId);
    this.#newIds.removeRenaming(newId, renaming);
  }

  #removeRenaming(renaming: Renaming): void {
    this.#renamings.delete(renaming);
    this.#oldIds.removeRenaming(renaming.orderId, renaming);
    for (const newId of renaming.newIds) this.#newIds.removeRenaming(newId, renaming);
  }

  #evictRenamings(): void {
    if (this.#renamings.size < 2 * MAX_RENAMING_COUNT) return;
    const newestFirst = [...this.#renamings].sort((left, right) => right.validFrom - left.validFrom);
    for (const renaming of newestFirst.slice(MAX_RENAMING_COUNT)) this.#removeRenaming(renaming);
  }
}
