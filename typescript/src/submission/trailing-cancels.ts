/**
 * A cancel voids only orders with a lower `validFrom`. After a backward step of the clock it therefore misses those that
 * the process has signed ahead, and a *trailing cancel* follows the last of them. That names each ID, because a later
 * cancel-all would also remove the orders that were placed meanwhile.
 */

import { concatBytes } from "@noble/hashes/utils.js";
import * as P from "micro-packed";
import { type Hash, hashBytes } from "../formats/borsh.js";
import type { Signer } from "../formats/keys.js";
import {
  buildCancelBatch,
  cancelsOrder,
  encodePayload,
  type FormerId,
  findPlacedOrder,
  isRemoval,
  isRenaming,
  isSameOrder,
  listItems,
  MAX_BATCH_ITEMS,
  type Operation,
  type OrderKey,
  type Payload,
} from "../formats/payload.js";
import type { Receipt } from "../formats/receipt.js";
import { MAX_WINDOW_US, signPayload, type Transaction } from "../formats/transaction.js";
import { findPartitionPoint, splitIntoChunks } from "../utilities.js";

interface SignedOrder extends OrderKey {
  /** The chain, the key and its delegation. */
  signerId: string;
  validFrom: number;
  isReplacement: boolean;
}

export type TrailingCancelSigner = () => Promise<Transaction>;
/**
 * Without a `receipt`, returns the cancels to submit with the caller's transaction. With one, returns those of its
 * renamings and of an `all_or_nothing` batch, which keep the order if they fail, and those of its omitted former IDs.
 */
export type CancelSignerList = (receipt?: Receipt) => TrailingCancelSigner[];

export const CLOCK_SKEW_ALLOWANCE_US = 5_000_000;
/** No node accepts a transaction that is post-dated by more, with the allowance for the skew of clocks. */
export const RETENTION_US = MAX_WINDOW_US + CLOCK_SKEW_ALLOWANCE_US;
const WINDOW_US = 30_000_000;
/** A random number. A former ID needs an item, and a cancel of this ID has no other effect. */
const UNUSED_ORDER_ID = 0xd1c7_3e5a_84b0_6f29n;
const MAX_ORDER_COUNT = 1 << 17;
/** Orders are forgotten in groups, because each removal moves the rest of the array. */
const MIN_REMOVAL_COUNT = 1024;

/** The orders of all signers of the process whose `validFrom` followed the clock, by ascending `validFrom`. */
const recentOrders: SignedOrder[] = [];

function findIndex(validFrom: number): number {
  return findPartitionPoint(recentOrders, (order) => order.validFrom < validFrom);
}

/** Returns the orders of `signerId` that a cancel with `validFrom`, which follows the clock, cannot void. */
export function listAheadOrders(signerId: string, validFrom: number): SignedOrder[] {
  const orders = recentOrders.slice(findIndex(validFrom), findIndex(validFrom + RETENTION_US));
  return orders.filter((order) => order.signerId === signerId);
}

/** Call it for each signing whose `validFrom` follows the clock. */
export function recordOrders(signerId: string, operation: Operation, validFrom: number): void {
  const placed = listItems(operation).flatMap((item) => {
    const key = findPlacedOrder(item);
    return key ? { ...key, signerId, validFrom, isReplacement: item.op === "replace" } : [];
  });
  recentOrders.splice(findIndex(validFrom), 0, ...placed);
  const outdatedCount = Math.max(findIndex(validFrom - RETENTION_US), recentOrders.length - MAX_ORDER_COUNT);
  if (outdatedCount >= MIN_REMOVAL_COUNT) recentOrders.splice(0, outdatedCount);
}

/**
 * Returns `undefined` if `payload` cancels and renames none of `aheadOrders`, and has no `omittedIds`, which are the former IDs
 * that exceed its capacity.
 */
export function prepareTrailingCancels(
  signer: Signer,
  chainId: Hash,
  payload: Payload,
  {
    validFrom,
    aheadOrders,
    omittedIds,
  }: { validFrom: number; aheadOrders: SignedOrder[]; omittedIds: FormerId[] },
): CancelSignerList | undefined {
  const { operation, formerIds = [], sponsor, delegation } = payload;
  const canAbort = operation.op === "batch" && operation.mode === "all_or_nothing";
  const placedKeys = new Set(aheadOrders.filter((order) => !order.isReplacement).map(formatKey));
  // A replacement opens no further order, and a cancel of its new ID would remove the one that it has kept.
  const namesOrder = (item: Operation, index: number, order: SignedOrder) =>
    isRenaming(item)
      ? isSameOrder(item, order) && placedKeys.has(formatKey(order))
      : cancelsOrder(item, order) ||
        (isRemoval(item) &&
          formerIds.some(
            (former) =>
              former.itemIndex === index &&
              isSameOrder(former, order) &&
              order.validFrom < former.signedBefore,
          ));
  const [certain, conditional]: [FormerId[], FormerId[]] = [[], [...omittedIds]];
  for (const order of aheadOrders) {
    for (const [itemIndex, item] of listItems(operation).entries()) {
      if (!namesOrder(item, itemIndex, order)) continue;
      const former = {
        itemIndex,
        market: order.market,
        orderId: order.orderId,
        signedBefore: order.validFrom + 1,
      };
      // A renaming and an `all_or_nothing` batch keep the order if they fail.
      (canAbort || !isRemoval(item) ? conditional : certain).push(former);
    }
  }
  if (certain.length + conditional.length === 0) return undefined;
  return (receipt) => {
    const due = receipt ? conditional.filter(({ itemIndex }) => reportsNoOrder(receipt, itemIndex)) : certain;
    const sorted = [...due].sort((left, right) => left.signedBefore - right.signedBefore);
    const start = Math.max(validFrom, sorted.at(-1)?.signedBefore ?? 0);
    const window = { validFrom: start, expiresAt: start + (receipt ? MAX_WINDOW_US : WINDOW_US) };
    const orders = [...new Map(sorted.map((order) => [formatKey(order), order])).values()];
    return splitIntoChunks(orders, MAX_BATCH_ITEMS).map((chunk) => () => {
      const content = receipt ? buildConditionalCancel(chunk) : { operation: buildCancelBatch(chunk) };
      const bytes = encodePayload({ sponsor, delegation, ...content, memo: new Uint8Array() });
      // A repeated cancel gets the same transaction, which costs one fee.
      const nonce = P.U64LE.decode(
        hashBytes(concatBytes(P.U64LE.encode(BigInt(start)), bytes)).subarray(0, 8),
      );
      return signPayload(signer, chainId, { nonce }, window, bytes);
    });
  };
}

function formatKey({ market, orderId }: OrderKey): string {
  return `${market} ${orderId}`;
}

/** The receipt can be late, so it has only former IDs, which spare the later orders. */
function buildConditionalCancel(orders: FormerId[]): Pick<Payload, "operation" | "formerIds"> {
  return {
    operation: buildCancelBatch(orders.map(({ market }) => ({ market, orderId: UNUSED_ORDER_ID }))),
    formerIds: orders.map((order, itemIndex) => ({ ...order, itemIndex })),
  };
}

/** Whether `receipt` tells the caller that no order has the ID of the item at `index` any more. */
function reportsNoOrder(receipt: Receipt, index: number): boolean {
  if (receipt.result === "batch_aborted" && receipt.itemIndex !== index) return false;
  const result = receipt.result === "batch" ? receipt.results[index] : receipt;
  return result !== undefined && (!("reason" in result) || result.reason === "order_not_found");
}
