/** The kinds of stream, and the verification of their notifications. */

import { assertVerified, type RpcErrorObject } from "../errors.js";
import type { Address } from "../formats/borsh.js";
import type { BlockHeader } from "../formats/consensus.js";
import {
  decodeFeeIncome,
  decodeMarketEvents,
  FEE_INCOME_TOPIC,
  type FeeIncome,
  type LevelChange,
  type Trade,
} from "../formats/events.js";
import { verifyEntries } from "../history.js";
import { viewListHeads } from "../queries.js";
import type { Reader, StateResult } from "../reader.js";
import type { Endpoint } from "../transport/endpoint.js";
import { checkInteger } from "../utilities.js";
import {
  type AccountBatch,
  type AccountEntry,
  type AccountList,
  type EventBatch,
  FILLS_LIST,
  followLinks,
  HISTORY_LIST,
  type OrderUpdate,
} from "../verification/account-lists.js";
import { type ProvenTopic, verifyTopic } from "../verification/merkle.js";
import type { CertifiedAnswer, Verified } from "../verification/verifier.js";

export interface Notification {
  block?: CertifiedAnswer;
  fees?: CertifiedAnswer & { income: ProvenTopic };
  events?: EventBatch;
  account?: AccountBatch;
  idle?: StateResult;
  error?: RpcErrorObject;
}

export interface Topic<T> {
  /** Follows `subscribe` in the name of the method. */
  name: string;
  params: { idleIntervalMs?: number; [name: string]: unknown };
  /** Checks that the notification has everything from `nextHeight` up to its own height, and nothing earlier. */
  verifyNotification(
    reader: Reader,
    notification: Notification,
    source: Endpoint,
    nextHeight: number,
  ): Promise<Verified<T>>;
}

export interface MarketUpdate {
  trades: Trade[];
  levelChanges: LevelChange[];
}

/** A node sends `idle` on the stream of an account after this much silence, unless the subscriber chooses more. */
export const DEFAULT_IDLE_INTERVAL_MS = 2000;
const MAX_IDLE_INTERVAL_MS = 3_600_000;

function checkIdleInterval(intervalMs?: number): number | undefined {
  if (intervalMs === undefined) return undefined;
  return checkInteger("idleIntervalMs", intervalMs, DEFAULT_IDLE_INTERVAL_MS, MAX_IDLE_INTERVAL_MS);
}

/** For a stream with one notification per height. */
function buildDenseVerifier<A extends CertifiedAnswer, T>(
  selectAnswer: (notification: Notification) => A | undefined,
  verifyValue: (header: BlockHeader, answer: A) => T,
): Topic<T>["verifyNotification"] {
  return async (reader, notification, source, nextHeight) => {
    const answer = selectAnswer(notification);
    assertVerified(answer, "the notification is of another stream");
    const header = await reader.verifier.verifyHeader({ ...answer, height: nextHeight }, source);
    return { header, value: verifyValue(header, answer) };
  };
}

/** For a stream that omits the heights without an entry, as the links of the account then prove. */
function buildListVerifier<B, T>(
  list: AccountList<B, T>,
  address: Address,
  selectBatch: (notification: Notification) => B | undefined,
): Topic<T[]>["verifyNotification"] {
  return async (reader, notification, source, nextHeight) => {
    const omission = `the notification repeats an entry, or omits one from height ${nextHeight} on`;
    if (notification.idle) {
      const { header, value: heads } = await reader.verifyState(
        viewListHeads(address),
        notification.idle,
        source,
        nextHeight,
      );
      assertVerified(heads[list.name].height < nextHeight, omission);
      return { header, value: [] };
    }
    const batch = selectBatch(notification);
    assertVerified(batch, "the notification is of another stream");
    const { header, entries } = await verifyEntries(reader, list, address, batch, source);
    const [newest] = entries;
    assertVerified(newest?.link.isLast && header.height >= nextHeight, omission);
    assertVerified(followLinks(newest.position, entries).height < nextHeight, omission);
    return { header, value: entries.map(({ value }) => value).reverse() };
  };
}

export const BLOCKS_TOPIC: Topic<undefined> = {
  name: "Blocks",
  params: {},
  verifyNotification: buildDenseVerifier(
    ({ block }) => block,
    () => undefined,
  ),
};

export const FEES_TOPIC: Topic<FeeIncome[]> = {
  name: "Fees",
  params: { proofOnly: true },
  verifyNotification: buildDenseVerifier(
    ({ fees }) => fees,
    (header, { income }) => decodeFeeIncome(verifyTopic(header, FEE_INCOME_TOPIC, income)),
  ),
};

export function buildMarketTopic(market: number): Topic<MarketUpdate> {
  const verifyUpdate = (header: BlockHeader, { markets }: EventBatch) => {
    const { trades, levelChanges } = decodeMarketEvents(verifyTopic(header, market, markets[0]));
    return { trades, levelChanges };
  };
  return {
    name: "Fills",
    params: { market, proofOnly: true },
    verifyNotification: buildDenseVerifier(({ events }) => events, verifyUpdate),
  };
}

export function buildAccountTopic(address: Address, idleIntervalMs?: number): Topic<AccountEntry[]> {
  return {
    name: "Account",
    params: { address, proofOnly: true, idleIntervalMs: checkIdleInterval(idleIntervalMs) },
    verifyNotification: buildListVerifier(HISTORY_LIST, address, ({ account }) => account),
  };
}

export function buildOrdersTopic(address: Address, idleIntervalMs?: number): Topic<OrderUpdate[]> {
  return {
    name: "Fills",
    params: { address, orderEnds: true, proofOnly: true, idleIntervalMs: checkIdleInterval(idleIntervalMs) },
    verifyNotification: buildListVerifier(FILLS_LIST, address, ({ events }) => events),
  };
}
