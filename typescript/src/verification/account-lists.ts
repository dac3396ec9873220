/** The two certified linked lists of an account: its history, and its fills and order ends. */

import { decodeBase64 } from "#bytes";
import { assertVerified } from "../errors.js";
import type { Address } from "../formats/borsh.js";
import type { BlockHeader } from "../formats/consensus.js";
import {
  type Charges,
  decodeCharges,
  decodeMarketEvents,
  decodeOrderEnds,
  FIRST_ORDER_ENDS_TOPIC,
  getChargesTopic,
  type OrderEnd,
  type Trade,
} from "../formats/events.js";
import { listItems, type Payload } from "../formats/payload.js";
import { type FailureReason, type Link, linkedReceiptCoder, type Position } from "../formats/receipt.js";
import { Transaction } from "../formats/transaction.js";
import { type Confirmation, type ConfirmationBatch, verifyReceipts } from "./confirmation.js";
import { type ProvenTopic, verifyTopic } from "./merkle.js";
import type { CertifiedAnswer } from "./verifier.js";

/** A transaction that the account sent or sponsored, or a successful transfer or mint to it. */
export interface AccountEntry {
  confirmation: Confirmation;
  transaction: Transaction;
  /** What the account has paid, or got back. It is `undefined` for a transaction that it sent before rules version 5. */
  charges: Charges | undefined;
}

/** Its `charges` are those of `payer`: the sponsor if that has paid, or else the account that it acted for. */
export interface TransactionDetails extends AccountEntry {
  payer: Address;
}

/** What one block did to the account's orders in one market. */
export interface OrderUpdate {
  header: BlockHeader;
  market: number;
  trades: Trade[];
  orderEnds: OrderEnd[];
}

export interface AccountBatch {
  confirmations: ConfirmationBatch;
  transactions: string[];
  charges: (ProvenTopic & { topic: number })[];
}

export interface EventBatch extends CertifiedAnswer {
  markets: (ProvenTopic & { market: number; orderEnds?: { ends: ProvenTopic } })[];
}

export interface LinkedEntry<T> {
  position: Position;
  link: Link;
  value: T;
}

/** A list with entries of type `T`, which nodes send in one batch of type `B` per block. */
export interface AccountList<B, T> {
  name: "history" | "fills";
  getBlock(batch: B): CertifiedAnswer;
  /** Returns the entries in block order. */
  verifyBatch(header: BlockHeader, batch: B, address: Address): LinkedEntry<T>[];
}

const VERSION_1_OPERATIONS = ["place", "replace", "cancel", "cancel_all"];
const MAX_VERSION_1_BATCH_ITEMS = 100;

export const HISTORY_LIST: AccountList<AccountBatch, AccountEntry> = {
  name: "history",
  getBlock: (batch) => batch.confirmations,
  verifyBatch(header, batch, address) {
    const chargePages = new Map(batch.charges?.map((page) => [page.topic, page]));
    return verifyReceipts(header, batch.confirmations).map((confirmation, batchIndex) => {
      const { index } = confirmation;
      const transaction = verifyTransaction(confirmation, batch.transactions[batchIndex]);
      const { chargedAccount, sender, links } = resolveLinks(transaction, confirmation);
      const link = links.get(address);
      assertVerified(link, `transaction ${transaction.id} is not in the history of ${address}`);
      const topic = getChargesTopic(index);
      const isCharged = chargedAccount === address;
      const charges =
        isCharged || sender === address
          ? decodeCharges(verifyTopic(header, topic, chargePages.get(topic)), index, isCharged)
          : { fee: 0n, deposit: 0n, refund: 0n };
      return {
        position: { height: header.height, index },
        link,
        value: { confirmation, transaction, charges },
      };
    });
  },
};

export const FILLS_LIST: AccountList<EventBatch, OrderUpdate> = {
  name: "fills",
  getBlock: (batch) => batch,
  verifyBatch: (header, batch, address) =>
    batch.markets.map((proven, index) => {
      const { market } = proven;
      // Genuine events can be repeated, and decoding them blocks the process.
      assertVerified(market > (batch.markets[index - 1]?.market ?? -1), "the markets of a block must ascend");
      assertVerified(Number.isInteger(market) && market < 1 << 16, `topic ${market} is not a market`);
      const events = decodeMarketEvents(verifyTopic(header, market, proven));
      const link = events.traders.find((trader) => trader.address === address)?.link;
      assertVerified(link, `the events of market ${market} do not name ${address}`);
      const ends = decodeOrderEnds(
        verifyTopic(header, FIRST_ORDER_ENDS_TOPIC + market, proven.orderEnds?.ends),
      );
      const trades = events.trades.filter(({ maker, taker }) => maker === address || taker === address);
      const orderEnds = ends.filter(({ owner }) => owner === address);
      return {
        position: { height: header.height, index: market },
        link,
        value: { header, market, trades, orderEnds },
      };
    }),
};

/** Returns the transaction of `confirmation`, whose ID is the hash of the bytes. */
function verifyTransaction(confirmation: Confirmation, encoded: string | undefined): Transaction {
  const transaction = encoded === undefined ? undefined : Transaction.fromBytes(decodeBase64(encoded));
  assertVerified(
    transaction?.id === confirmation.transactionId,
    `the answer lacks the bytes of transaction ${confirmation.transactionId}`,
  );
  return transaction;
}

/** Whether a trade key's transaction belongs to the key's own history instead of its account's. */
function isDelegationRejected(
  { sponsor, operation, formerIds }: Payload,
  reason: FailureReason | undefined,
): boolean {
  if (reason !== "malformed_payload" && reason !== "insufficient_fee") return reason === "unauthorized_key";
  // Earlier rules give either reason to a payload that they cannot decode, and a header does not state its rules.
  const items = listItems(operation);
  return (
    sponsor !== undefined ||
    formerIds !== undefined ||
    items.length > MAX_VERSION_1_BATCH_ITEMS ||
    items.some(
      (item) =>
        !VERSION_1_OPERATIONS.includes(item.op) || (item.op === "place" && item.timeInForce === "fok"),
    )
  );
}

/** Returns the accounts to which the three links of a receipt belong. */
function findAccounts(
  { signer, payload }: Transaction,
  reason: FailureReason | undefined,
): { sender: Address; recipient?: Address; sponsor?: Address } {
  if (!payload) return { sender: signer };
  const { sponsor, delegation, operation } = payload;
  if ("to" in operation) {
    const { to } = operation;
    return {
      sender: signer,
      recipient: reason ? undefined : to,
      sponsor: sponsor === to ? undefined : sponsor,
    };
  }
  if (!isDelegationRejected(payload, reason)) return { sender: delegation?.account ?? signer, sponsor };
  return {
    sender: signer,
    recipient: reason === "insufficient_fee" ? delegation?.account : undefined,
    sponsor,
  };
}

/** Returns the payer, the account whose history has the charges, and the link of each account with the transaction. */
function resolveLinks(transaction: Transaction, confirmation: Confirmation) {
  const { senderLink, recipientLink, sponsorLink } = linkedReceiptCoder.decode(confirmation.receiptBytes);
  const { sender, recipient, sponsor } = findAccounts(transaction, confirmation.failureReason);
  const chargedAccount = sponsorLink && sponsor ? sponsor : sender;
  // A failed transaction has a recipient link only for the account of an authorized trade key, which has paid nothing.
  const account = confirmation.failureReason && recipientLink && recipient ? recipient : sender;
  const payer = sponsorLink && sponsor ? sponsor : account;
  // Of two roles of one account, the later entry applies.
  const links = new Map([
    [recipient, recipientLink],
    [sender, senderLink],
    [chargedAccount, sponsorLink ?? senderLink],
  ]);
  return { payer, chargedAccount, sender, links };
}

/** Verifies the other members of an answer of `getTransaction`. */
export function verifyDetails(
  confirmation: Confirmation,
  result: { transaction?: string; charges?: ProvenTopic },
): TransactionDetails {
  const { header, index } = confirmation;
  const transaction = verifyTransaction(confirmation, result.transaction);
  const charges = decodeCharges(verifyTopic(header, getChargesTopic(index), result.charges), index);
  return { confirmation, transaction, payer: resolveLinks(transaction, confirmation).payer, charges };
}

export function formatPosition({ height, index }: Position): string {
  return `${height}:${index}`;
}

/** Checks that `entries`, newest first, are consecutive from `start`. Returns the position before the oldest. */
export function followLinks(start: Position, entries: LinkedEntry<unknown>[]): Position {
  assertVerified(entries.length > 0, `the answer omits the entry at ${formatPosition(start)}`);
  return entries.reduce((expected, { position, link }) => {
    const isExpected = position.height === expected.height && position.index === expected.index;
    assertVerified(isExpected, `the answer omits the entry at ${formatPosition(expected)}`);
    return link.previous;
  }, start);
}
