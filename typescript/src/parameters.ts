/** What the validators can change about the exchange. */

import * as P from "micro-packed";
import { assertVerified } from "./errors.js";
import {
  type Address,
  addressCoder,
  defineEnum,
  defineOption,
  defineStruct,
  safeU64Coder,
  stringCoder,
} from "./formats/borsh.js";
import type { Query } from "./queries.js";
import { listRange } from "./utilities.js";
import { selectPrefix } from "./verification/state.js";

export interface Asset {
  asset: number;
  /** It is empty until a parameter change defines it. */
  symbol: string;
  decimals: number;
  issuer: Address | null;
  supply: bigint | undefined;
}

/** Market `m` trades asset `m + 1` against asset 0. */
export interface Market {
  market: number;
  tickSize: bigint;
  lotSize: bigint;
  priceScale: bigint;
  makerFeePpm: number;
  takerFeePpm: number;
  status: "active" | "post_only" | "cancel_only" | "closed";
}

export interface ChainParameters {
  fee: bigint;
  feeAccount: Address;
  deposit: bigint;
  stepFee: bigint;
  maxStateEntries: bigint;
  maxAccountOrders: number;
  blockIntervalUs: number;
  /** The list is indexed by asset. */
  assets: Asset[];
  /** Only the listed markets. */
  markets: Market[];
}

const TAGS = { base: "00", rules: "07", asset: "0f", supply: "10", sizes: "11", interval: "12" };
const DEFAULT_LIMITS = { maxStateEntries: 30_000_000n, maxAccountOrders: 250_000 };
const DEFAULT_ASSET = { symbol: "", decimals: 0, issuer: null };
const DEFAULT_RULES = { priceScale: 1n, makerFeePpm: 0, takerFeePpm: 0, status: "active" } as const;

const baseCoder = defineStruct({
  assetCount: P.U16LE,
  marketCount: P.U16LE,
  fee: P.U64LE,
  feeAccount: addressCoder,
});
const limitsCoder = defineStruct({ maxStateEntries: P.U64LE, maxAccountOrders: P.U32LE });
const assetCoder = defineStruct({ symbol: stringCoder, decimals: P.U8, issuer: defineOption(addressCoder) });
const sizesCoder = defineStruct({ market: P.U16LE, tickSize: P.U64LE, lotSize: P.U64LE });
const rulesCoder = defineStruct({
  priceScale: P.U64LE,
  makerFeePpm: P.I32LE,
  takerFeePpm: P.U32LE,
  status: defineEnum(["active", "post_only", "cancel_only", "closed"]),
});

export function queryParameters(genesisIntervalUs: number): Query<ChainParameters> {
  return {
    method: "getParameters",
    params: {},
    ranges: Object.values(TAGS).map((tag) => selectPrefix(tag)),
    decodeRanges(...ranges) {
      const entries = ranges.flatMap((range) => range.entries);
      return decodeParameters(new Map(entries.map(({ key, value }) => [key, value])), genesisIntervalUs);
    },
  };
}

function decodeParameters(values: Map<string, Uint8Array>, genesisIntervalUs: number): ChainParameters {
  const decodeValue = <T>(coder: P.CoderType<T>, prefix: string, number?: number) => {
    const bytes = values.get(prefix + (number?.toString(16).padStart(4, "0") ?? ""));
    return bytes && coder.decode(bytes);
  };
  const base = decodeValue(baseCoder, TAGS.base);
  assertVerified(base, "the state has no parameters");
  const decodeAsset = (asset: number): Asset => ({
    asset,
    ...(decodeValue(assetCoder, TAGS.asset, asset) ?? DEFAULT_ASSET),
    supply: decodeValue(P.U128LE, TAGS.supply, asset),
  });
  const decodeMarket = (market: number): Market => ({
    ...(decodeValue(sizesCoder, TAGS.sizes, market) ?? { market, tickSize: 1n, lotSize: 1n }),
    ...(decodeValue(rulesCoder, TAGS.rules, market) ?? DEFAULT_RULES),
  });
  return {
    fee: base.fee,
    feeAccount: base.feeAccount,
    deposit: decodeValue(P.U64LE, `${TAGS.base}01`) ?? 0n,
    stepFee: decodeValue(P.U64LE, `${TAGS.base}02`) ?? 0n,
    ...(decodeValue(limitsCoder, TAGS.rules) ?? DEFAULT_LIMITS),
    blockIntervalUs: decodeValue(safeU64Coder, TAGS.interval) ?? genesisIntervalUs,
    assets: listRange(0, base.assetCount).map(decodeAsset),
    markets: listRange(0, base.marketCount)
      .map(decodeMarket)
      .filter(({ tickSize }) => tickSize > 0n),
  };
}
