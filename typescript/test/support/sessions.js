/** What the tests of sessions share. */

import { SigningKey, Transaction } from "../../dist/index.js";
import { buildTransfer } from "./helpers.js";
import { buildRpcError } from "./mock-node.js";

export const key = await SigningKey.deriveTestAccount(1);
export const transfer = buildTransfer(key);
export const place = { op: "place", market: 0, orderId: 1n, side: "buy", price: 1n, quantity: 1n };
export const cancel = { op: "cancel", market: 0, orderId: 1n };
export const PENDING = { result: { status: "pending" } };
export const INVALID = { error: buildRpcError("InvalidTransaction", "never") };
export const PREDECESSOR_MISSING = { error: buildRpcError("PredecessorMissing") };
export const RATE_LIMITED = { error: buildRpcError("RateLimited", "later", 1) };

export const listStatuses = async (outcomes) => (await Promise.all(outcomes)).map(({ status }) => status);

/** Signs all of `operations` in `session`, and then submits them in one call. Returns the promises of their outcomes. */
export async function submitOperations(
  client,
  operations,
  { session = client.openSession(key), isStored = false } = {},
) {
  const transactions = await Promise.all(
    operations.map(({ lifetimeMs, ...operation }) => session.signOperation(operation, { lifetimeMs })),
  );
  return transactions.map((transaction) =>
    client.submitTransaction(isStored ? Transaction.fromBytes(transaction.toBytes()) : transaction),
  );
}
