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
  findPlacedOrder,
  isSameOrder,
  listItems,
  MAX_BATCH_ITEMS,
  type Operation,
  type OrderKey,
  type Payload,
} from "../formats/payload.js";
import { MAX_WINDOW_US, signPayload, type Transaction } from "../formats/transaction.js";
import { findPartitionPoint, splitIntoChunks } from "../utilities.js";

interface SignedOrder extends OrderKey {
  /** The chain, the key and its delegation. */
  signerId: string;
  validFrom: number;
}

export type TrailingCancelSigner = () => Promise<Transaction>;

/** No node accepts a transaction that is post-dated by more, with the allowance for the skew of clocks. */
const RETENTION_US = MAX_WINDOW_US + 5_000_000;
const WINDOW_US = 30_000_000;
const MAX_ORDER_COUNT = 1 << 17;
/** Orders are forgotten in groups, because each removal moves the rest of the array. */
const MIN_REMOVAL_COUNT = 1024;

/** The orders of all signers of the process whose `validFrom` followed the clock, by ascending `validFrom`. */
const recentOrders: SignedOrder[] = [];

/** Call it for each signing whose `validFrom` follows the clock. Returns a function for each of its trailing cancels. */
export function recordOrders(
  signer: Signer,
  chainId: Hash,
  { operation, delegation, sponsor }: Omit<Payload, "memo">,
  validFrom: number,
): TrailingCancelSigner[] {
  const signerId = `${chainId} ${signer.address} ${delegation?.account} ${delegation?.grantId}`.toLowerCase();
  const items = listItems(operation);
  const findIndex = (time: number) => findPartitionPoint(recentOrders, (order) => order.validFrom < time);
  const index = findIndex(validFrom);
  const missed = recentOrders
    .slice(index, findIndex(validFrom + RETENTION_US))
    .filter((order) => order.signerId === signerId && items.some((item) => removesOrder(item, order)));
  const placed = items.flatMap((item) => findPlacedOrder(item) ?? []);
  recentOrders.splice(index, 0, ...placed.map((key) => ({ ...key, signerId, validFrom })));
  const outdatedCount = Math.max(findIndex(validFrom - RETENTION_US), recentOrders.length - MAX_ORDER_COUNT);
  if (outdatedCount >= MIN_REMOVAL_COUNT) recentOrders.splice(0, outdatedCount);

  const start = (missed.at(-1)?.validFrom ?? 0) + 1;
  const keys = new Map(missed.map((order) => [`${order.market} ${order.orderId}`, order]));
  return splitIntoChunks([...keys.values()], MAX_BATCH_ITEMS).map((chunk) => () => {
    const bytes = encodePayload({
      sponsor,
      delegation,
      operation: buildCancelBatch(chunk),
      memo: new Uint8Array(),
    });
    // A repeated cancel gets the same transaction, which costs one fee.
    const nonce = P.U64LE.decode(hashBytes(concatBytes(P.U64LE.encode(BigInt(start)), bytes)).subarray(0, 8));
    return signPayload(signer, chainId, { nonce }, { validFrom: start, expiresAt: start + WINDOW_US }, bytes);
  });
}

function removesOrder(item: Operation, key: OrderKey): boolean {
  if (item.op !== "replace") return cancelsOrder(item, key);
  return isSameOrder(item, key) && (item.newOrderId ?? item.orderId) !== item.orderId;
}
