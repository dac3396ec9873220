/** The operations of the exchange, and the payload of a transaction. */

import * as P from "micro-packed";
import {
  type Address,
  addressCoder,
  bytesCoder,
  decodeAddress,
  defineEnum,
  defineList,
  defineOption,
  defineStruct,
  defineUnion,
} from "./borsh.js";
import { hasSmallOrder } from "./keys.js";

export type Side = "buy" | "sell";
export type TimeInForce = "gtc" | "ioc" | "post_only" | "fok";

/** What a batch can contain, and a trade key can sign. */
export type OrderOperation =
  | {
      op: "place";
      market: number;
      orderId: bigint;
      side: Side;
      price: bigint;
      quantity: bigint;
      timeInForce?: TimeInForce;
    }
  | {
      op: "replace";
      market: number;
      orderId: bigint;
      /** Signing requires `orderId` here. Another ID occurs only in stored transactions. */
      newOrderId?: bigint;
      price: bigint;
      quantity: bigint;
      postOnly?: boolean;
    }
  | { op: "cancel"; market: number; orderId: bigint }
  | { op: "cancel_all"; market?: number | null; fromOrderId?: bigint }
  | { op: "reduce"; market: number; orderId: bigint; quantity: bigint }
  | { op: "schedule_cancel"; deadline: bigint | null };

export type Operation =
  | OrderOperation
  | { op: "transfer" | "mint"; to: Address; asset: number; amount: bigint }
  | { op: "burn"; asset: number; amount: bigint }
  | { op: "batch"; mode: "per_item" | "all_or_nothing"; items: OrderOperation[] }
  | { op: "grant_key" | "revoke_key"; key: Address }
  | { op: "grant_allowance"; account: Address; limit: bigint }
  | { op: "revoke_allowance"; account: Address };

/** States that the signer is a trade key of `account`. */
export interface Delegation {
  account: Address;
  grantId: bigint;
}

/** States that the ID of an item may stand for the order `orderId`, if that has a `validFrom` below `signedBefore`. */
export interface FormerId {
  /** 0 outside a batch. */
  itemIndex: number;
  market: number;
  orderId: bigint;
  signedBefore: number;
}

export interface Payload {
  sponsor?: Address;
  delegation?: Delegation;
  operation: Operation;
  memo: Uint8Array;
  /** Only libraries from before rules version 7 sign them. */
  formerIds?: FormerId[];
}

const MAX_MEMO_BYTES = 4096;
const MAX_BATCH_ITEMS = 221;
const MAX_FORMER_IDS = 221;
const SPONSOR_TAG = 254;
const DELEGATION_TAG = 255;
const ORDER_OPERATIONS = ["place", "replace", "cancel", "cancel_all", "reduce", "schedule_cancel"];

export const sideCoder = defineEnum<Side>(["buy", "sell"]);
export const timeInForceCoder = defineEnum<TimeInForce>(["gtc", "ioc", "post_only", "fok"]);

const orderFields = { market: P.U16LE, orderId: P.U64LE };
const amountFields = { asset: P.U16LE, amount: P.U64LE };
const operationCoder: P.CoderType<Operation> = P.apply(
  defineUnion<Operation, "op">("op", {
    transfer: { to: addressCoder, ...amountFields },
    place: {
      ...orderFields,
      side: sideCoder,
      price: P.U64LE,
      quantity: P.U64LE,
      timeInForce: timeInForceCoder,
    },
    replace: { ...orderFields, newOrderId: P.U64LE, price: P.U64LE, quantity: P.U64LE, postOnly: P.bool },
    cancel: orderFields,
    cancel_all: { market: defineOption(P.U16LE), fromOrderId: P.U64LE },
    batch: {
      mode: defineEnum(["per_item", "all_or_nothing"]),
      items: defineList(P.lazy(() => operationCoder)),
    },
    grant_key: { key: addressCoder },
    revoke_key: { key: addressCoder },
    schedule_cancel: { deadline: defineOption(P.U64LE) },
    reduce: { ...orderFields, quantity: P.U64LE },
    mint: { to: addressCoder, ...amountFields },
    burn: amountFields,
    grant_allowance: { account: addressCoder, limit: P.U64LE },
    revoke_allowance: { account: addressCoder },
  }),
  { encode: (operation) => operation, decode: addDefaults },
);

/** A `signedBefore` above 2^53 loses precision. */
const timeCoder = P.apply(P.U64LE, {
  encode: (time) => Number(time),
  decode: (time: number) => BigInt(time),
});
const formerIdsCoder = P.array(
  P.U8,
  defineStruct<FormerId>({ itemIndex: P.U8, ...orderFields, signedBefore: timeCoder }),
);

const payloadCoder = defineStruct<Payload>({
  sponsor: definePrefix(SPONSOR_TAG, addressCoder),
  delegation: definePrefix(DELEGATION_TAG, defineStruct({ account: addressCoder, grantId: P.U64LE })),
  operation: operationCoder,
  memo: bytesCoder,
  formerIds: P.wrap<FormerId[] | undefined>({
    encodeStream: (writer, value) => value && formerIdsCoder.encodeStream(writer, value),
    decodeStream: (reader) => (reader.isEnd() ? undefined : formerIdsCoder.decodeStream(reader)),
  }),
});

function definePrefix<T>(tag: number, inner: P.CoderType<T>): P.CoderType<T | undefined> {
  return P.wrap<T | undefined>({
    encodeStream(writer, value) {
      if (value === undefined) return;
      writer.byte(tag);
      inner.encodeStream(writer, value);
    },
    decodeStream(reader) {
      if (reader.byte(true) !== tag) return undefined;
      reader.byte();
      return inner.decodeStream(reader);
    },
  });
}

function addDefaults(operation: Operation): Operation {
  switch (operation.op) {
    case "place":
      return { ...operation, timeInForce: operation.timeInForce ?? "gtc" };
    case "replace":
      return {
        ...operation,
        newOrderId: operation.newOrderId ?? operation.orderId,
        postOnly: operation.postOnly ?? false,
      };
    case "cancel_all":
      return { ...operation, market: operation.market ?? null, fromOrderId: operation.fromOrderId ?? 0n };
    default:
      return operation;
  }
}

/** Returns the items of a batch, or else the operation itself. */
export function listItems(operation: Operation): Operation[] {
  return operation.op === "batch" ? operation.items : [operation];
}

/** Whether `operation` only cancels orders or revokes a grant. */
export function isRemoval(operation: Operation): boolean {
  return listItems(operation).every(({ op }) =>
    ["cancel", "cancel_all", "revoke_key", "revoke_allowance"].includes(op),
  );
}

export function isRenaming(item: Operation): item is Operation & { op: "replace"; newOrderId: bigint } {
  return item.op === "replace" && (item.newOrderId ?? item.orderId) !== item.orderId;
}

function findGrantee(operation: Operation): Address | undefined {
  if (operation.op === "grant_key") return operation.key;
  if (operation.op === "grant_allowance") return operation.account;
  return "to" in operation ? operation.to : undefined;
}

/** Applies the checks of a node's admission that stored transactions pass too. */
function checkPayload({ delegation, operation, memo, formerIds }: Payload): void {
  if (memo.length > MAX_MEMO_BYTES) {
    throw new RangeError(`memo of ${memo.length} bytes exceeds the limit of ${MAX_MEMO_BYTES}`);
  }
  const items = listItems(operation);
  if (items.length === 0 || items.length > MAX_BATCH_ITEMS) {
    throw new RangeError(`expected 1 to ${MAX_BATCH_ITEMS} batch items, found ${items.length}`);
  }
  const otherItem = items.find(({ op }) => !ORDER_OPERATIONS.includes(op));
  if (otherItem && operation.op === "batch") throw new TypeError(`a batch cannot contain ${otherItem.op}`);
  if (otherItem && delegation) throw new TypeError(`a trade key cannot sign ${otherItem.op}`);
  if (formerIds && (formerIds.length === 0 || formerIds.length > MAX_FORMER_IDS)) {
    throw new RangeError(`expected 1 to ${MAX_FORMER_IDS} former IDs, found ${formerIds.length}`);
  }
  for (const { itemIndex } of formerIds ?? []) {
    if (!["place", "replace", "cancel", "cancel_all"].includes(items[itemIndex]?.op ?? ""))
      throw new TypeError(`a former ID has itemIndex ${itemIndex}, which is no place, replace or cancel`);
  }
  const grantee = findGrantee(operation);
  if (grantee && hasSmallOrder(decodeAddress(grantee))) {
    throw new RangeError(`${grantee} is a small-order key, for which anyone can sign`);
  }
}

export function encodePayload(payload: Payload): Uint8Array {
  const bytes = payloadCoder.encode(payload);
  checkPayload(payload);
  return bytes;
}

/** Returns `undefined` for a skip, and for a malformed payload. */
export function decodePayload(bytes: Uint8Array): Payload | undefined {
  try {
    const payload = payloadCoder.decode(bytes);
    checkPayload(payload);
    return payload;
  } catch {
    return undefined;
  }
}
