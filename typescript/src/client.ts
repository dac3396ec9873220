import { ClientClosedError } from "./errors.js";
import { type Address, type Hash, normalizeAddress } from "./formats/borsh.js";
import type { BlockHeader } from "./formats/consensus.js";
import type { FeeIncome } from "./formats/events.js";
import type { Signer } from "./formats/keys.js";
import { Transaction } from "./formats/transaction.js";
import type { Validator } from "./formats/validators.js";
import { type History, type HistoryOptions, iterateList } from "./history.js";
import { type ClientOptions, resolveOptions } from "./options.js";
import { type ChainParameters, queryParameters } from "./parameters.js";
import * as queries from "./queries.js";
import { Reader } from "./reader.js";
import { iterateBook } from "./streams/book.js";
import {
  type AccountStreamOptions,
  iterateTopic,
  type Stream,
  type StreamOptions,
} from "./streams/stream.js";
import * as topics from "./streams/topics.js";
import { Session } from "./submission/session.js";
import type { AccountOptions } from "./submission/signing.js";
import type { Outcome } from "./submission/submission.js";
import { Submitter } from "./submission/submitter.js";
import { Units } from "./units.js";
import { checkInteger, rejectUnknownOptions } from "./utilities.js";
import {
  type AccountEntry,
  FILLS_LIST,
  HISTORY_LIST,
  type OrderUpdate,
  type TransactionDetails,
  verifyDetails,
} from "./verification/account-lists.js";
import { parseBlockInterval } from "./verification/committee.js";
import type { Confirmation } from "./verification/confirmation.js";
import type { Verified } from "./verification/verifier.js";

/** The main members of `getStatus`. None is verified. */
export interface NodeStatus extends Record<string, unknown> {
  phase: string;
  height: number;
  earliestHeight: number;
  chainId: Hash;
}

/** Background tasks use the transaction, and the caller could not catch their errors. */
function checkTransaction(transaction: Transaction): Transaction {
  if (transaction instanceof Transaction) return transaction;
  throw new TypeError("transaction must be a Transaction; restore a stored one with Transaction.fromBase64");
}

/** Submits transactions and reads the chain through nodes that it does not trust. It connects on first use. */
export class Client {
  readonly chainId: Hash;
  readonly #reader: Reader;
  readonly #submitter: Submitter;
  /** No market is ever removed. */
  readonly #listedMarkets = new Set<number>();

  constructor(options: ClientOptions) {
    this.#reader = new Reader(resolveOptions(options));
    this.#submitter = new Submitter(this.#reader);
    this.chainId = this.#reader.chainId;
    this.#reader.clock.openClients.add(this.#reader);
  }

  /** Closes the connections. Pending reads and streams throw, and pending outcomes become `unknown`. */
  close(): void {
    this.#submitter.failSubmissions(new ClientClosedError());
    this.#reader.clock.openClients.delete(this.#reader);
    this.#reader.pool.close();
  }

  openSession(signer: Signer, options: AccountOptions = {}): Session {
    return new Session(this.#submitter, this.#reader, signer, options);
  }

  /** Returns the signing time in Unix microseconds, for deadlines: the system clock, but at most 2 s after the chain. */
  getTime(): Promise<number> {
    const { clock } = this.#reader;
    return clock.runWhenVerified([this.#reader], (reading) => clock.computeTime(reading));
  }

  /** Sends and resends `transaction` until it has an outcome. The promise never rejects. */
  submitTransaction(transaction: Transaction): Promise<Outcome> {
    return this.#submitter.submitTransaction(checkTransaction(transaction));
  }

  /** Waits for the end of the window of `transaction`, and verifies whether it has executed. Sends it nowhere. */
  resolveTransaction(transaction: Transaction): Promise<Outcome> {
    return this.#submitter.resolveTransaction(checkTransaction(transaction));
  }

  /** No later read of the latest state is below this height. */
  get highestHeight(): number {
    return this.#reader.verifier.highestHeight;
  }

  /** Restores the `highestHeight` of an earlier client. */
  raiseHighestHeight(height: number): void {
    checkInteger("height", height, 0);
    this.#reader.verifier.highestHeight = Math.max(this.highestHeight, height);
  }

  /** For the header of a read, true means that the chain has stalled, all endpoints are behind, or the clock is ahead. */
  isOutdated(header: BlockHeader): boolean {
    return this.#reader.isOutdated(header);
  }

  getStatus(): Promise<NodeStatus> {
    return this.#reader.pool.tryEndpoints((endpoint) => endpoint.callMethod("getStatus", {}));
  }

  /** Returns the header at `height`, or else the latest one. */
  async getBlock(height?: number): Promise<BlockHeader> {
    return height === undefined
      ? this.#reader.getLatestHeader()
      : this.#reader.getHeader(checkInteger("height", height, 1));
  }

  async getTransactionIds(height: number): Promise<Verified<Hash[]>> {
    return this.#reader.getTransactionIds(checkInteger("height", height, 1));
  }

  /**
   * Returns the last height whose block time is at most `time`, or 0. It is final unless the header is
   * earlier than `time`. If the local clock has passed `time`, the call waits until it is final or outdated.
   */
  async getHeightAtTime(time: number): Promise<Verified<number>> {
    return this.#reader.waitForHeightAtTime(checkInteger("time", time, 0));
  }

  /** `undefined` means that no endpoint proves it. That is unverified, and never a reason to sign again. */
  async getConfirmation(id: Hash, validFrom?: number): Promise<Confirmation | undefined> {
    return this.#reader.findTransaction({ id, validFrom }, (confirmation) => confirmation);
  }

  /** As `getConfirmation`, with the signed transaction and its charges. `validFrom` shortens the node's search. */
  async getTransaction(id: Hash, validFrom?: number): Promise<TransactionDetails | undefined> {
    return this.#reader.findTransaction({ id, validFrom }, verifyDetails);
  }

  /** Returns the validators of the block after the latest one, which has `header`. */
  async getValidators(): Promise<{
    header: BlockHeader;
    epoch: number;
    firstHeight: number;
    validators: readonly Validator[];
  }> {
    const { header, value } = await this.#reader.getNextCommittee();
    const { epoch, firstHeight, validators } = value;
    return { header, epoch, firstHeight, validators: structuredClone(validators) };
  }

  getParameters(): Promise<Verified<ChainParameters>> {
    return this.#reader.readState(
      queryParameters(parseBlockInterval(this.#reader.settings.genesis.block_interval)),
    );
  }

  /** Call it again after a parameter change. `header` is that of the parameters. */
  async getUnits(): Promise<Units & { readonly header: BlockHeader }> {
    const { header, value } = await this.getParameters();
    return Object.assign(new Units(value), { header });
  }

  async getBalances(address: Address): Promise<Verified<queries.Balance[]>> {
    return this.#reader.readState(queries.queryBalances(address));
  }

  async getBalance(address: Address, asset = 0): Promise<Verified<queries.Balance>> {
    checkInteger("asset", asset, 0);
    const { header, value } = await this.getBalances(address);
    return {
      header,
      value: value.find((balance) => balance.asset === asset) ?? { asset, free: 0n, held: 0n },
    };
  }

  /** Returns up to `depth` levels of each side, and at most 1,000. */
  async getOrderBook(market: number, depth = 10): Promise<Verified<queries.OrderBook>> {
    await this.#checkMarket(market);
    return this.#reader.readState(queries.queryOrderBook(market, checkInteger("depth", depth, 1)));
  }

  /** The value is `undefined` unless the order is open. */
  async getOrder(address: Address, orderId: bigint): Promise<Verified<queries.OpenOrder | undefined>> {
    return this.#reader.readState(queries.queryOrder(address, orderId));
  }

  /** Returns the whole list of one height, by ascending order ID. */
  async getOpenOrders(address: Address): Promise<Verified<queries.OpenOrder[]>> {
    return this.#reader.readState(queries.queryOpenOrders(address));
  }

  async getTradeKeys(address: Address): Promise<Verified<queries.TradeKey[]>> {
    return this.#reader.readState(queries.queryTradeKeys(address));
  }

  async getAllowance(address: Address, sponsor: Address): Promise<Verified<queries.Allowance | undefined>> {
    return this.#reader.readState(queries.queryAllowance(address, sponsor));
  }

  async getCancelDeadline(address: Address): Promise<Verified<bigint | undefined>> {
    return this.#reader.readState(queries.queryCancelDeadline(address));
  }

  /** Yields the transactions of the account, newest first, with a proof that none is missing. */
  getAccountHistory(address: Address, options: HistoryOptions = {}): History<AccountEntry> {
    return iterateList(this.#reader, "getAccountHistory", HISTORY_LIST, normalizeAddress(address), options);
  }

  /** Yields the trades and order ends of the account by block and market, newest first, with the same proof. */
  getOrderHistory(address: Address, options: HistoryOptions = {}): History<OrderUpdate> {
    return iterateList(this.#reader, "getOrderHistory", FILLS_LIST, normalizeAddress(address), options);
  }

  subscribeBlocks(options?: StreamOptions): Promise<Stream<undefined>> {
    return this.#openStream(topics.BLOCKS_TOPIC, options);
  }

  subscribeFees(options?: StreamOptions): Promise<Stream<FeeIncome[]>> {
    return this.#openStream(topics.FEES_TOPIC, options);
  }

  /** Yields the new entries of the account's history. An update may be empty. */
  async subscribeAccount(
    address: Address,
    { idleIntervalMs, ...options }: AccountStreamOptions = {},
  ): Promise<Stream<AccountEntry[]>> {
    return this.#openStream(topics.buildAccountTopic(normalizeAddress(address), idleIntervalMs), options);
  }

  /** Yields the trades and order ends of the account. An update may be empty. */
  async subscribeOrders(
    address: Address,
    { idleIntervalMs, ...options }: AccountStreamOptions = {},
  ): Promise<Stream<OrderUpdate[]>> {
    return this.#openStream(topics.buildOrdersTopic(normalizeAddress(address), idleIntervalMs), options);
  }

  /** Yields the trades and the changed price levels of every height. */
  async subscribeMarket(market: number, options?: StreamOptions): Promise<Stream<topics.MarketUpdate>> {
    await this.#checkMarket(market);
    return this.#openStream(topics.buildMarketTopic(market), options);
  }

  /** Yields the current book, and then that of each new block. It has all levels of a side, or at least 500. */
  async subscribeBook(
    market: number,
    { signal }: Pick<StreamOptions, "signal"> = {},
  ): Promise<Stream<queries.OrderBook>> {
    await this.#checkMarket(market);
    return iterateBook(this.#reader, market, signal);
  }

  /** Fixes the first height before it returns, so the stream has every transaction that is submitted afterwards. */
  async #openStream<T>(
    topic: topics.Topic<T>,
    { fromHeight, signal, ...otherOptions }: StreamOptions = {},
  ): Promise<Stream<T>> {
    rejectUnknownOptions(otherOptions);
    const firstHeight = checkInteger("fromHeight", fromHeight ?? (await this.getBlock()).height + 1, 0);
    return iterateTopic(this.#reader, topic, Math.max(firstHeight, 1), signal);
  }

  /** The proof of an empty book does not show whether its market exists. */
  async #checkMarket(market: number): Promise<void> {
    if (this.#listedMarkets.has(checkInteger("market", market, 0))) return;
    for (const listed of (await this.getParameters()).value.markets) this.#listedMarkets.add(listed.market);
    if (!this.#listedMarkets.has(market)) throw new RangeError(`market ${market} is not listed`);
  }
}
