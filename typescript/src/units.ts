/** Exact conversion between texts such as "0.5 BTC" and the integers of the chain. Nothing is rounded. */

import type { Asset, ChainParameters, Market } from "./parameters.js";

/** The integer is the displayed number times 10^`decimals`, which is negative for some prices. */
type Unit = Pick<Asset, "symbol" | "decimals">;

const MAX_AMOUNT = 2n ** 64n - 1n;
const AMOUNT_PATTERN = /^\s*\+?(\d{1,100})(?:\.(\d{1,100}))?\s+(\d*[a-z][a-z\d]*)\s*$/i;

/** A snapshot of the symbols and sizes. An asset or a market is named by its number, or by a symbol in any case. */
export class Units {
  constructor(readonly parameters: Pick<ChainParameters, "assets" | "markets">) {}

  findAsset(name: number | string): Asset {
    const { assets } = this.parameters;
    const asset =
      typeof name === "number" ? assets[name] : assets.find(({ symbol }) => isSameSymbol(symbol, name));
    if (!asset) throw new RangeError(`no asset has the number or symbol ${JSON.stringify(name)}`);
    return asset;
  }

  findMarket(name: number | string): Market {
    const number = typeof name === "number" ? name : this.findAsset(name).asset - 1;
    const market = this.parameters.markets.find(({ market }) => market === number);
    if (!market) throw new RangeError(`market ${JSON.stringify(name)} is not listed`);
    return market;
  }

  parseAmount(text: string): { asset: number; amount: bigint } {
    const unit = this.findAsset(splitAmount(text).symbol);
    return { asset: unit.asset, amount: parseMultiple(text, unit, 1n) };
  }

  /** `text` is the price of one whole unit, and a multiple of the tick size. */
  parsePrice(market: number | string, text: string): bigint {
    return parseMultiple(text, this.#getPriceUnit(market), this.findMarket(market).tickSize);
  }

  /** `text` is a multiple of the lot size. */
  parseQuantity(market: number | string, text: string): bigint {
    return parseMultiple(text, this.#getBaseAsset(market), this.findMarket(market).lotSize);
  }

  formatAmount(asset: number | string, amount: bigint): string {
    return formatValue(amount, this.findAsset(asset));
  }

  formatPrice(market: number | string, price: bigint): string {
    return formatValue(price, this.#getPriceUnit(market));
  }

  formatQuantity(market: number | string, quantity: bigint): string {
    return formatValue(quantity, this.#getBaseAsset(market));
  }

  #getBaseAsset(market: number | string): Asset {
    return this.findAsset(this.findMarket(market).market + 1);
  }

  #getPriceUnit(market: number | string): Unit {
    const [quote, base] = [this.findAsset(0), this.#getBaseAsset(market)];
    if (!quote.symbol || !base.symbol) return { symbol: "", decimals: 0 };
    const scaleExponent = String(this.findMarket(market).priceScale).length - 1;
    return { symbol: quote.symbol, decimals: scaleExponent + quote.decimals - base.decimals };
  }
}

function isSameSymbol(symbol: string, name: string): boolean {
  return symbol !== "" && symbol.toLowerCase() === name.toLowerCase();
}

function splitAmount(text: string): { digits: bigint; fractionLength: number; symbol: string } {
  const [, whole, fraction = "", symbol] = AMOUNT_PATTERN.exec(text) ?? [];
  if (!symbol)
    throw new TypeError(`expected a number, a space and a symbol, as in "1.5 BTC", found "${text}"`);
  return { digits: BigInt(whole + fraction), fractionLength: fraction.length, symbol };
}

function parseMultiple(text: string, unit: Unit, step: bigint): bigint {
  const { digits, fractionLength, symbol } = splitAmount(text);
  if (!isSameSymbol(unit.symbol, symbol)) {
    throw new RangeError(
      `expected a number of ${unit.symbol || "an asset without a symbol"}, found "${text}"`,
    );
  }
  const numerator = digits * 10n ** BigInt(Math.max(unit.decimals, 0));
  const denominator = 10n ** BigInt(fractionLength + Math.max(-unit.decimals, 0));
  if (numerator % (denominator * step) !== 0n)
    throw new RangeError(`"${text}" is not a multiple of ${formatValue(step, unit)}`);
  const value = numerator / denominator;
  if (value > MAX_AMOUNT)
    throw new RangeError(`"${text}" exceeds the maximum, ${formatValue(MAX_AMOUNT, unit)}`);
  return value;
}

function formatValue(value: bigint, unit: Unit): string {
  if (value < 0n) return `-${formatValue(-value, unit)}`;
  const fractionLength = Math.max(unit.decimals, 0);
  const digits = String(value * 10n ** BigInt(fractionLength - unit.decimals)).padStart(
    fractionLength + 1,
    "0",
  );
  const pointIndex = digits.length - fractionLength;
  const fraction = `.${digits.slice(pointIndex)}`.replace(/\.?0*$/, "");
  return `${digits.slice(0, pointIndex)}${fraction} ${unit.symbol}`.trimEnd();
}
