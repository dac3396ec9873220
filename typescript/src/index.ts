export { Client, type NodeStatus } from "./client.js";
export {
  ClientClosedError,
  ConflictingCertificatesError,
  JonquilError,
  NoResponseError,
  OrderIdChangedError,
  PostDatedOrderError,
  QueueFullError,
  type RetryHint,
  RpcError,
  UnprovableBlockError,
  UnreachableError,
  UnverifiedClockError,
  VerificationError,
} from "./errors.js";
export { type Address, decodeAddress, encodeAddress, type Hash } from "./formats/borsh.js";
export type { BlockHeader } from "./formats/consensus.js";
export type { Charges, FeeIncome, LevelChange, OrderEnd, PriceLevel, Trade } from "./formats/events.js";
export { type Signer, SigningKey } from "./formats/keys.js";
export type {
  Delegation,
  FormerId,
  Operation,
  OrderOperation,
  Payload,
  Side,
  TimeInForce,
} from "./formats/payload.js";
export type { FailureReason, Fill, Receipt } from "./formats/receipt.js";
export { Transaction } from "./formats/transaction.js";
export type { Validator } from "./formats/validators.js";
export type { History, HistoryOptions } from "./history.js";
export type { ClientOptions } from "./options.js";
export type { Asset, ChainParameters, Market } from "./parameters.js";
export type { Allowance, Balance, OpenOrder, OrderBook, TradeKey } from "./queries.js";
export type { AccountStreamOptions, Stream, StreamOptions } from "./streams/stream.js";
export type { MarketUpdate } from "./streams/topics.js";
export type { Session } from "./submission/session.js";
export { type AccountOptions, type SigningOptions, signUnordered } from "./submission/signing.js";
export type { Outcome } from "./submission/submission.js";
export { Units } from "./units.js";
export type { AccountEntry, OrderUpdate, TransactionDetails } from "./verification/account-lists.js";
export { type Checkpoint, computeChainId, type Genesis } from "./verification/committee.js";
export type { Confirmation } from "./verification/confirmation.js";
export type { Verified } from "./verification/verifier.js";
