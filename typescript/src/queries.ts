/** Each read of the state: its RPC call, its key ranges, and the decoding of their entries. */

import { hex } from "@scure/base";
import * as P from "micro-packed";
import {
  type Address,
  amountCoder,
  decodeAddress,
  defineStruct,
  encodeAddress,
  safeU64Coder,
} from "./formats/borsh.js";
import type { PriceLevel } from "./formats/events.js";
import { type Side, sideCoder, type TimeInForce, timeInForceCoder } from "./formats/payload.js";
import type { Position } from "./formats/receipt.js";
import {
  type KeyRange,
  type ProvenRange,
  type StateEntry,
  selectKey,
  selectPrefix,
} from "./verification/state.js";

export interface StateView<T> {
  ranges: KeyRange[];
  /** Gets one argument for each of `ranges`. */
  decodeRanges(...ranges: ProvenRange[]): T;
}

export interface Query<T> extends StateView<T> {
  method: string;
  params: object;
  /** Whether the answer has no size limit, and so gets a longer timeout. */
  isBulk?: boolean;
}

export interface Balance {
  asset: number;
  free: bigint;
  /** Held by open orders, and for asset 0 also as deposits. */
  held: bigint;
}

/** Each side starts at its best price. */
export interface OrderBook {
  bids: PriceLevel[];
  asks: PriceLevel[];
  hasMoreBids: boolean;
  hasMoreAsks: boolean;
}

export interface OpenOrder {
  orderId: bigint;
  market: number;
  side: Side;
  price: bigint;
  /** The unfilled quantity. */
  quantity: bigint;
  timeInForce: TimeInForce;
}

export interface TradeKey {
  key: Address;
  grantId: bigint;
}

export interface Allowance {
  limit: bigint;
  fees: bigint;
  deposits: bigint;
}

export const MAX_BOOK_DEPTH = 1000;
const TAGS = { balance: "01", order: "02", level: "03", grant: "05", deadline: "0c", allowance: "19" };
const HEADS_BYTES = 24;

const balanceCoder = defineStruct({ free: amountCoder, held: amountCoder, suffix: P.bytes(null) });
const headCoder = defineStruct<Position>({ index: P.U32LE, height: safeU64Coder });
const headsCoder = defineStruct({ history: headCoder, fills: headCoder });
const levelCoder = defineStruct({ quantity: P.U128LE, orderCount: P.U32LE, sequences: P.bytes(16) });
const orderCoder = defineStruct({
  market: P.U16LE,
  side: sideCoder,
  price: P.U64LE,
  sequence: P.U64LE,
  quantity: P.U64LE,
  timeInForce: timeInForceCoder,
});
const allowanceCoder = defineStruct<Allowance>({ limit: P.U64LE, fees: P.U64LE, deposits: P.U64LE });

function buildKey(tag: string, ...addresses: Address[]): string {
  return tag + addresses.map((address) => hex.encode(decodeAddress(address))).join("");
}

function decodeKeySuffix(key: string, byteCount: number): bigint {
  return BigInt(`0x${key.slice(-2 * byteCount)}`);
}

function viewEntry<T>(key: string, decodeEntry: (entry: StateEntry) => T): StateView<T | undefined> {
  return { ranges: [selectKey(key)], decodeRanges: ({ entries }) => entries.map(decodeEntry)[0] };
}

function viewPrefix<T>(prefix: string, decodeEntry: (entry: StateEntry) => T): StateView<T[]> {
  return {
    ranges: [selectPrefix(prefix, Infinity)],
    decodeRanges: ({ entries }) => entries.map(decodeEntry),
  };
}

function decodeOrder({ key, value }: StateEntry): OpenOrder {
  const { sequence: _, ...order } = orderCoder.decode(value);
  return { orderId: decodeKeySuffix(key, 8), ...order };
}

/** The newest entry of each list of an account. */
export function viewListHeads(address: Address): StateView<{ history: Position; fills: Position }> {
  return {
    ranges: [selectKey(`${buildKey(TAGS.balance, address)}0000`)],
    decodeRanges({ entries: [entry] }) {
      const padded = new Uint8Array(HEADS_BYTES);
      if (entry) padded.set(balanceCoder.decode(entry.value).suffix);
      return headsCoder.decode(padded);
    },
  };
}

export function queryBalances(address: Address): Query<Balance[]> {
  const decodeBalance = ({ key, value }: StateEntry) => {
    const { free, held } = balanceCoder.decode(value);
    return { asset: Number(decodeKeySuffix(key, 2)), free, held };
  };
  return {
    method: "getAccount",
    params: { address },
    ...viewPrefix(buildKey(TAGS.balance, address), decodeBalance),
  };
}

export function queryOrderBook(market: number, depth: number): Query<OrderBook> {
  const prefix = TAGS.level + hex.encode(P.U16BE.encode(market));
  // The key of a bid has the complement of its price, so that the best one is first.
  const decodeSide = ({ entries }: ProvenRange, priceMask: bigint) =>
    entries.map(({ key, value }) => {
      const { quantity, orderCount } = levelCoder.decode(value);
      return { price: decodeKeySuffix(key, 8) ^ priceMask, quantity, orderCount };
    });
  return {
    method: "getOrderBook",
    params: { market, depth },
    ranges: ["00", "01"].map((side) => selectPrefix(prefix + side, Math.min(depth, MAX_BOOK_DEPTH))),
    decodeRanges: (bids, asks) => ({
      bids: decodeSide(bids, 2n ** 64n - 1n),
      asks: decodeSide(asks, 0n),
      hasMoreBids: bids.hasMore,
      hasMoreAsks: asks.hasMore,
    }),
  };
}

export function queryOrder(address: Address, orderId: bigint): Query<OpenOrder | undefined> {
  const key = buildKey(TAGS.order, address) + hex.encode(P.U64BE.encode(orderId));
  return {
    method: "getOrder",
    params: { address, orderId: String(orderId) },
    ...viewEntry(key, decodeOrder),
  };
}

export function queryOpenOrders(address: Address): Query<OpenOrder[]> {
  return {
    method: "getOpenOrders",
    params: { address, all: true },
    isBulk: true,
    ...viewPrefix(buildKey(TAGS.order, address), decodeOrder),
  };
}

export function queryTradeKeys(address: Address): Query<TradeKey[]> {
  const decodeGrant = ({ key, value }: StateEntry) => ({
    key: encodeAddress(hex.decode(key).subarray(-32)),
    grantId: P.U64LE.decode(value),
  });
  return {
    method: "getTradeKeys",
    params: { address },
    ...viewPrefix(buildKey(TAGS.grant, address), decodeGrant),
  };
}

export function queryAllowance(address: Address, sponsor: Address): Query<Allowance | undefined> {
  const view = viewEntry(buildKey(TAGS.allowance, address, sponsor), ({ value }) =>
    allowanceCoder.decode(value),
  );
  return { method: "getAllowance", params: { address, sponsor }, ...view };
}

export function queryCancelDeadline(address: Address): Query<bigint | undefined> {
  const view = viewEntry(buildKey(TAGS.deadline, address), ({ value }) => P.U64LE.decode(value));
  return { method: "getCancelDeadline", params: { address }, ...view };
}
