/** The topics of a block's events. A topic without events has no bytes. */

import * as P from "micro-packed";
import {
  type Address,
  addressCoder,
  amountCoder,
  defineDecoder,
  defineReasons,
  defineStruct,
  defineVerifiedList,
} from "./borsh.js";
import { type Side, sideCoder } from "./payload.js";
import { defineFill, type Fill, linkCoder } from "./receipt.js";

export interface Trade extends Fill {
  transactionIndex: number;
  taker: Address;
  takerOrderId: bigint;
  makerRemainingQuantity: bigint;
}

export interface PriceLevel {
  price: bigint;
  quantity: bigint;
  orderCount: number;
}

/** A price level after a block. A `quantity` of 0 removes it. */
export interface LevelChange extends PriceLevel {
  side: Side;
}

export interface OrderEnd {
  owner: Address;
  orderId: bigint;
  remainingQuantity: bigint;
  reason: P.UnwrapCoder<typeof endReasonCoder>;
}

export interface FeeIncome {
  account: Address;
  asset: number;
  amount: bigint;
}

/** What a transaction has cost its payer, in asset 0. */
export interface Charges {
  fee: bigint;
  deposit: bigint;
  refund: bigint;
}

export const FEE_INCOME_TOPIC = 1 << 16;
export const FIRST_ORDER_ENDS_TOPIC = 3 << 16;
const FIRST_CHARGES_TOPIC = 2 << 16;
const CHARGES_PER_TOPIC = 256;

const takerCoder = defineStruct({ transactionIndex: P.U32LE, taker: addressCoder, takerOrderId: P.U64LE });
const makerCoder = defineFill(defineStruct({ makerRemainingQuantity: P.U64LE }));
const marketEventsCoder = defineStruct({
  trades: defineVerifiedList(
    defineDecoder<Trade>((reader) => ({
      ...takerCoder.decodeStream(reader),
      ...makerCoder.decodeStream(reader),
    })),
  ),
  levelChanges: defineVerifiedList(
    defineStruct<LevelChange>({ side: sideCoder, price: P.U64LE, quantity: P.U128LE, orderCount: P.U32LE }),
  ),
  traders: defineVerifiedList(defineStruct({ address: addressCoder, link: linkCoder })),
});
const endReasonCoder = defineReasons([
  "filled",
  "cancelled",
  "replaced",
  "self_trade",
  "deadline",
  "market_closed",
  "dropped",
]);
const orderEndsCoder = defineVerifiedList(
  defineStruct<OrderEnd>({
    owner: addressCoder,
    orderId: P.U64LE,
    remainingQuantity: P.U64LE,
    reason: endReasonCoder,
  }),
);
const feeIncomeCoder = defineVerifiedList(
  defineStruct<FeeIncome>({ account: addressCoder, asset: P.U16LE, amount: P.U128LE }),
);
const chargeRecordsCoder = P.array(null, P.bytes(P.U8));
const chargeCoder = defineDecoder((reader) => (reader.isEnd() ? 0n : amountCoder.decodeStream(reader)));
const chargeRecordCoder = defineStruct({
  payer: defineStruct<Charges>({ fee: chargeCoder, deposit: chargeCoder, refund: chargeCoder }),
  sponsoredAccountRefund: chargeCoder,
});

export function decodeMarketEvents(bytes: Uint8Array): P.UnwrapCoder<typeof marketEventsCoder> {
  return bytes.length > 0 ? marketEventsCoder.decode(bytes) : { trades: [], levelChanges: [], traders: [] };
}

export function decodeOrderEnds(bytes: Uint8Array): OrderEnd[] {
  return bytes.length > 0 ? orderEndsCoder.decode(bytes) : [];
}

export function decodeFeeIncome(bytes: Uint8Array): FeeIncome[] {
  return bytes.length > 0 ? feeIncomeCoder.decode(bytes) : [];
}

export function getChargesTopic(transactionIndex: number): number {
  return FIRST_CHARGES_TOPIC + Math.floor(transactionIndex / CHARGES_PER_TOPIC);
}

/**
 * Returns the charges of the payer, or else of the account that a sponsor has paid for. They are `undefined` for a block
 * before rules version 5, which states none.
 */
export function decodeCharges(
  bytes: Uint8Array,
  transactionIndex: number,
  isPayer = true,
): Charges | undefined {
  const record = chargeRecordsCoder.decode(bytes)[transactionIndex % CHARGES_PER_TOPIC];
  if (!record) return undefined;
  const { payer, sponsoredAccountRefund } = chargeRecordCoder.decode(record, { allowUnreadBytes: true });
  return isPayer ? payer : { fee: 0n, deposit: 0n, refund: sponsoredAccountRefund };
}
