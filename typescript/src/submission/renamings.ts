/**
 * The replacements of one signer that change an order ID, until a verified receipt shows that the chain has had them. The
 * chain stores no alias for one that never executes, so each transaction states the former IDs of the IDs that it cancels
 * or takes, and the chain decides which orders those name. The Rust client has the same rules.
 */

import { OrderIdInUseError } from "../errors.js";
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
import { CLOCK_SKEW_ALLOWANCE_US, RETENTION_US } from "./trailing-cancels.js";

/** Its key has the old ID. */
interface Renaming extends OrderKey {
  validFrom: number;
  /**
   * The values of `signedBefore`, in ascending order: its `validFrom`, or more if an order with the old ID is ahead, and one
   * for the other side of each step back of over `RETENTION_US`. No node accepts both sides, and either may be the correct one.
   */
  bounds: [number, ...number[]];
  /** No transaction with a lower `validFrom` means its order. It is 0 unless the renaming is post-dated. */
  appliesFrom: number;
  /** Its own new ID, and those of the replacements that continue it. */
  newIds: bigint[];
  /** A cancel has omitted it. An order that ended it on the chain would hide the old order from the trailing cancel. */
  isOmitted?: boolean;
}

/** A transaction that is being signed. */
export interface Signing {
  operation: Operation;
  validFrom: number;
  /** The reading of the clock. */
  now: number;
  /** The orders that were signed before a step back of the clock, and have no lower `validFrom`. */
  aheadOrders: (OrderKey & { validFrom: number })[];
  /** The last `validFrom` before the latest step back of over `RETENTION_US`, or 0. */
  timeBeforeStep: number;
  /** The number of former IDs that it can have. */
  capacity: number;
}

/** The former IDs of one transaction. */
export interface FormerIds {
  /** It is signed with these. */
  stated: FormerId[];
  /** Those of its cancels that exceed the capacity. They need trailing cancels. */
  omitted: FormerId[];
}

/** At twice this count, all but this many of the newest and half as many of the oldest are forgotten. */
const MAX_RENAMING_COUNT = 4096;
/** Beyond it, a renaming loses its oldest new ID. */
const MAX_NEW_ID_COUNT = 64;
/** A transaction with such a reason has executed no item. */
const TRANSACTION_FAILURES = ["insufficient_fee", "malformed_payload", "unauthorized_key", "no_account"];

/** Returns the lowest time from `minTime` on that is above the orders with `key` that are ahead. */
function computeBound({ aheadOrders }: Signing, key: OrderKey, minTime: number): number {
  const ahead = aheadOrders.filter((order) => isSameOrder(order, key));
  return ahead.reduce((time, order) => Math.max(time, order.validFrom + 1), minTime);
}

/** Whether `time` is above the `validFrom` of `signing` because the clock has stepped back. */
function isAhead({ validFrom, now }: Signing, time: number): boolean {
  return time > validFrom && time + CLOCK_SKEW_ALLOWANCE_US > now;
}

/** Returns the bound that belongs to the reading `now` of the clock. */
function getBound({ bounds }: Renaming, now: number): number {
  return bounds.reduce((selected, bound) => (bound <= now ? bound : selected));
}

/** Returns the lowest `validFrom` of a further order with the old ID that the renaming spares. */
function computeReuseTime({ validFrom, bounds }: Renaming): number {
  const canExecute = validFrom <= bounds[0] + RETENTION_US;
  return canExecute ? Math.max(bounds[0], validFrom) : bounds[0];
}

/** Whether `item` is a replacement of the same order. */
function isContinuedBy({ market, orderId, newIds }: Renaming, item: Operation): boolean {
  if (item.op !== "replace" || item.market !== market) return false;
  return item.orderId === orderId || newIds.includes(item.orderId);
}

/** The renamings that have each order ID. */
class RenamingIndex {
  readonly #sets = new Map<bigint, Set<Renaming>>();

  /** Without `market`, returns those of all markets. */
  listRenamings(market: number | undefined, orderId: bigint): Renaming[] {
    return [...(this.#sets.get(orderId) ?? [])].filter((it) => it.market === (market ?? it.market));
  }

  addRenaming(orderId: bigint, renaming: Renaming): void {
    if (!this.#sets.get(orderId)?.add(renaming)) this.#sets.set(orderId, new Set([renaming]));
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

  get isEmpty(): boolean {
    return this.#renamings.size === 0;
  }

  /** Records the renamings of a transaction, and returns the former IDs to sign with it. */
  recordSigning(signing: Signing): FormerIds {
    this.#followClock(signing);
    this.#checkOldIds(signing);
    const items = listItems(signing.operation);
    let statements = items.flatMap((item, itemIndex) =>
      this.#recordItem(item, signing).map((renaming) => ({
        renaming,
        item,
        itemIndex,
        signedBefore: getBound(renaming, signing.now),
      })),
    );
    // An order has the old ID of the first renaming that has not executed. That is an old one after an outage, and a new
    // one if the receipts go to another process.
    statements.sort(
      (left, right) =>
        left.signedBefore - right.signedBefore ||
        left.itemIndex - right.itemIndex ||
        left.renaming.market - right.renaming.market ||
        Number(left.renaming.orderId - right.renaming.orderId),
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
    const buildFormerId = ({
      renaming: { market, orderId },
      itemIndex,
      signedBefore,
    }: (typeof statements)[0]) => ({
      itemIndex,
      market,
      orderId,
      signedBefore,
    });
    const omitted: FormerId[] = [];
    for (const statement of statements.splice(Math.ceil((statements.length - excess) / 2), excess)) {
      const { renaming, item, itemIndex } = statement;
      const placed = findPlacedOrder(item);
      const replacesOrder = (other: Operation, index: number) =>
        index > itemIndex && other.op === "replace" && isSameOrder(other, renaming);
      // The chain cannot end an omitted one. A replacement that continues it gives the ID to the same order.
      if (placed && !isContinuedBy(renaming, item)) this.#removeNewId(renaming, placed.orderId);
      if (placed || items.some(replacesOrder)) continue;
      renaming.isOmitted = true;
      omitted.push(buildFormerId(statement));
    }
    // An order of the same batch must not end an omitted one either.
    statements = statements.filter(
      ({ renaming, item }) => !renaming.isOmitted || !findPlacedOrder(item) || isContinuedBy(renaming, item),
    );
    this.#evictRenamings();
    return { stated: statements.map(buildFormerId), omitted };
  }

  /** Forgets what the chain has had with a transaction. `receipt` must be verified. */
  recordReceipt(validFrom: number, operation: Operation, formerIds: FormerId[], receipt: Receipt): void {
    const results = receipt.result === "batch" ? receipt.results : [receipt];
    const ended = formerIds.flatMap(({ itemIndex, market, orderId, signedBefore }) => {
      const result = results[itemIndex];
      if (!result || "reason" in result) return [];
      return this.#oldIds.listRenamings(market, orderId).filter((it) => it.bounds.includes(signedBefore));
    });
    // A replacement that fails leaves an alias. An order that was signed ahead can still execute, and gets none then.
    if (receipt.result !== "failure" || !TRANSACTION_FAILURES.includes(receipt.reason)) {
      for (const { market, orderId } of listItems(operation).filter(isRenaming)) {
        const renamings = this.#oldIds.listRenamings(market, orderId);
        ended.push(...renamings.filter((it) => it.validFrom === validFrom && it.bounds.includes(validFrom)));
      }
    }
    for (const renaming of ended) {
      for (const newId of renaming.newIds) this.#removeNewId(renaming, newId);
      // Otherwise the transaction has not voided it, so its old ID stays in use.
      if (computeReuseTime(renaming) <= validFrom) this.#removeRenaming(renaming);
    }
  }

  /**
   * After a step back of over `RETENTION_US`, a renaming counts as signed directly before the next transaction. It also removes
   * the renamings that have no new ID and are not ahead.
   */
  #followClock(signing: Signing): void {
    const { validFrom, now } = signing;
    if (validFrom > now || now >= validFrom + 2 * CLOCK_SKEW_ALLOWANCE_US) return;
    for (const renaming of this.#renamings) {
      if (renaming.bounds[0] > validFrom + RETENTION_US && renaming.appliesFrom === 0)
        renaming.bounds.unshift(computeBound(signing, renaming, validFrom - 1));
      if (renaming.newIds.length === 0 && computeReuseTime(renaming) <= validFrom)
        this.#removeRenaming(renaming);
    }
  }

  /**
   * Throws if another order would get the old ID of a renaming and a lower `validFrom`. The renaming, or a cancel of its new
   * ID, would take it for the old order.
   */
  #checkOldIds(signing: Signing): void {
    const { operation, validFrom } = signing;
    const reused = listItems(operation).flatMap((item) => {
      const placed = findPlacedOrder(item);
      const renamings = placed ? this.#oldIds.listRenamings(placed.market, placed.orderId) : [];
      return renamings.filter((it) => it.appliesFrom <= validFrom && !isContinuedBy(it, item));
    });
    const ahead = reused.filter((it) => isAhead(signing, computeReuseTime(it)));
    const [latest] = ahead.sort((left, right) => computeReuseTime(right) - computeReuseTime(left));
    if (latest)
      throw new OrderIdInUseError(latest.orderId, Math.ceil((computeReuseTime(latest) - validFrom) / 1000));
    // No bound may name the new order.
    for (const renaming of reused)
      renaming.bounds.splice(renaming.bounds.indexOf(getBound(renaming, validFrom)) + 1);
  }

  /** Returns the renamings that `item` must state. */
  #recordItem(item: Operation, signing: Signing): Renaming[] {
    if (item.op === "cancel") return this.#findRenamings(item.market, item.orderId, signing);
    if (item.op === "place") return this.#takeId(item, item.orderId, signing);
    if (isRenaming(item)) {
      const ended = this.#takeId(item, item.newOrderId, signing);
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
   * Returns the renamings that the chain ends if `item` gives `newId` to an order of any market. The others lose that ID now:
   * those that have been continued with a later ID, and those of an order that is ahead.
   */
  #takeId(item: Operation, newId: bigint, signing: Signing): Renaming[] {
    return this.#findRenamings(undefined, newId, signing).filter((renaming) => {
      const [isNewest, isContinued] = [renaming.newIds.at(-1) === newId, isContinuedBy(renaming, item)];
      const { bounds } = renaming;
      const bound = getBound(renaming, signing.now);
      if (isNewest && !isContinued && isAhead(signing, bound))
        bounds[bounds.indexOf(bound)] = computeBound(signing, renaming, signing.validFrom);
      const canEnd =
        isNewest &&
        (isContinued || !renaming.isOmitted) &&
        getBound(renaming, signing.now) <= signing.validFrom;
      if (!canEnd && !(isNewest && isContinued)) this.#removeNewId(renaming, newId);
      return canEnd;
    });
  }

  #insertRenaming({ market, orderId }: OrderKey, newId: bigint, signing: Signing): void {
    const { validFrom, now, timeBeforeStep } = signing;
    const own: Renaming = this.#oldIds
      .listRenamings(market, orderId)
      .find((it) => it.validFrom === validFrom) ?? {
      market,
      orderId,
      validFrom,
      bounds: [
        computeBound(signing, { market, orderId }, validFrom),
        ...(timeBeforeStep + 1 > now ? [timeBeforeStep + 1] : []),
      ],
      appliesFrom: validFrom > now ? validFrom : 0,
      newIds: [],
    };
    this.#renamings.add(own);
    this.#oldIds.addRenaming(orderId, own);
    // It visits each unconfirmed renaming of the order, so it copies no list.
    const holders = new Set(this.#newIds.listRenamings(market, newId));
    for (const renaming of new Set(this.#findRenamings(market, orderId, signing)).add(own)) {
      if (holders.has(renaming)) this.#removeNewId(renaming, newId);
      this.#newIds.addRenaming(newId, renaming);
      if (renaming.newIds.push(newId) > MAX_NEW_ID_COUNT)
        this.#newIds.removeRenaming(renaming.newIds.shift() as bigint, renaming);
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
    for (const renaming of newestFirst.slice(MAX_RENAMING_COUNT, -MAX_RENAMING_COUNT / 2))
      this.#removeRenaming(renaming);
  }
}
