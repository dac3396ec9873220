/** The result of a transaction, with the links that put it into the histories of accounts. */

import * as P from "micro-packed";
import {
  type Address,
  addressCoder,
  defineDecoder,
  defineOption,
  defineReasons,
  defineStruct,
  defineUnion,
  defineVerifiedList,
  safeU64Coder,
} from "./borsh.js";
import { type Side, sideCoder } from "./payload.js";

export interface Fill {
  maker: Address;
  makerOrderId: bigint;
  makerSide: Side;
  price: bigint;
  quantity: bigint;
  takerFee: bigint;
  makerFee: bigint;
  makerRebate: bigint;
}

export type FailureReason = P.UnwrapCoder<typeof reasonCoder>;

export type Receipt =
  | { result: "success"; fills: Fill[]; selfTradeOrderIds: bigint[]; restingQuantity: bigint }
  | { result: "failure"; reason: FailureReason }
  | { result: "truncated"; fills: Fill[]; selfTradeOrderIds: bigint[] }
  | { result: "cancelled_all"; orderCount: number; nextOrderId: bigint | null }
  | { result: "batch"; results: Receipt[] }
  | { result: "batch_aborted"; itemIndex: number; reason: FailureReason }
  | { result: "key_granted"; grantId: bigint };

/** Locates an entry of an account's list. `index` is that of a transaction, or a market. Height 0 ends a list. */
export interface Position {
  height: number;
  index: number;
}

export interface Link {
  previous: Position;
  /** Whether the block has no later entry of the list. */
  isLast: boolean;
}

const FEES_FLAG = 2;

const reasonCoder = defineReasons([
  "insufficient_fee",
  "malformed_payload",
  "small_order_recipient",
  "unknown_asset",
  "unknown_market",
  "zero_amount",
  "overflow",
  "insufficient_balance",
  "duplicate_order_id",
  "order_not_found",
  "post_only_crosses",
  "unauthorized_key",
  "duplicate_key",
  "key_not_found",
  "too_many_keys",
  "work_limit",
  "deadline_passed",
  "not_issuer",
  "invalid_price",
  "invalid_quantity",
  "order_voided",
  "cancel_log_limit",
  "state_full",
  "too_many_orders",
  "forbidden_operation",
  "insufficient_deposit",
  "no_account",
  "market_post_only",
  "market_cancel_only",
  "market_closed",
  "not_filled",
  "allowance_not_found",
  "self_allowance",
  "order_id_changed",
]);

/** Defines a fill that has `extension` before its fees. A flag in the byte of the side says whether those follow. */
export function defineFill<T extends object>(extension: P.CoderType<T>): P.CoderType<Fill & T> {
  const fieldsCoder = defineStruct({
    maker: addressCoder,
    makerOrderId: P.U64LE,
    flags: P.U8,
    price: P.U64LE,
    quantity: P.U64LE,
  });
  const feesCoder = defineStruct({ takerFee: P.U64LE, makerFee: P.U64LE, makerRebate: P.U64LE });
  return defineDecoder((reader) => {
    const { flags, ...fields } = fieldsCoder.decodeStream(reader);
    return {
      ...fields,
      makerSide: sideCoder.decode(Uint8Array.of(flags & ~FEES_FLAG)),
      ...extension.decodeStream(reader),
      ...(flags & FEES_FLAG
        ? feesCoder.decodeStream(reader)
        : { takerFee: 0n, makerFee: 0n, makerRebate: 0n }),
    };
  });
}

const matchFields = {
  fills: defineVerifiedList(defineFill(defineStruct({}))),
  selfTradeOrderIds: defineVerifiedList(P.U64LE),
};
const receiptCoder: P.CoderType<Receipt> = defineUnion<Receipt, "result">("result", {
  success: { ...matchFields, restingQuantity: P.U64LE },
  failure: { reason: reasonCoder },
  truncated: matchFields,
  cancelled_all: { orderCount: P.U32LE, nextOrderId: defineOption(P.U64LE) },
  batch: { results: defineVerifiedList(P.lazy(() => receiptCoder)) },
  batch_aborted: { itemIndex: P.U32LE, reason: reasonCoder },
  key_granted: { grantId: P.U64LE },
});

export const linkCoder = defineStruct<Link>({
  previous: defineStruct({ height: safeU64Coder, index: P.U32LE }),
  isLast: P.bool,
});

export const linkedReceiptCoder = defineStruct({
  receipt: receiptCoder,
  senderLink: defineOption(linkCoder),
  recipientLink: defineOption(linkCoder),
  sponsorLink: defineDecoder((reader) => (reader.isEnd() ? null : linkCoder.decodeStream(reader))),
});
