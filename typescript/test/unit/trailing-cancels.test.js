/** A cancel also removes the orders that the process has signed before its clock stepped back. */

import { beforeEach, expect, test } from "vitest";
import { SigningKey, signUnordered, Transaction } from "../../dist/index.js";
import { advanceClock } from "../support/clock.js";
import { MockChain } from "../support/mock-chain.js";
import { createClient, startNode } from "../support/mock-node.js";
import { cancel, freezeLaterClock, INVALID, key, PENDING, place } from "../support/sessions.js";

let chain, node, client, accepted;
beforeEach(async () => {
  freezeLaterClock();
  chain = new MockChain();
  node = await startNode(chain);
  accepted = new Map();
  node.interceptTransaction = (transaction) => {
    if (transaction.validFrom <= Date.now() * 1000) return undefined;
    // The first send lacks the fee that the caller's cancel frees.
    if (node.countCalls("sendTransactions") < 3) return INVALID;
    accepted.set(transaction.id, transaction);
    return PENDING;
  };
  client = createClient([node]);
});

async function signAhead(operations, session = client.openSession(key)) {
  advanceClock(13_000);
  const transactions = await Promise.all(operations.map((operation) => session.signOperation(operation)));
  advanceClock(-13_000);
  return transactions;
}

const listCancelledIds = () =>
  [...accepted.values()].map(({ payload }) =>
    (payload.formerIds ?? payload.operation.items).map(({ orderId }) => orderId),
  );

test.each([
  [cancel, [1n]],
  [{ op: "cancel_all" }, [1n, 2n]],
  [{ op: "replace", market: 0, orderId: 2n, newOrderId: 3n, price: 1n, quantity: 1n }, [2n]],
])("a node has the trailing cancel of a $op when that is confirmed", async (operation, expectedIds) => {
  const orders = await signAhead([place, { ...place, orderId: 2n }]);
  expect((await client.openSession(key).submitOperation(operation)).status).toBe("confirmed");
  expect(listCancelledIds()).toEqual([expectedIds]);
  expect([...accepted.values()][0].validFrom).toBe(orders[Number(expectedIds.at(-1)) - 1].validFrom + 1);
});

test("a stored version 1 cancel and its repetition share one trailing cancel", async () => {
  await signAhead([place]);
  for (let index = 0; index < 2; index++)
    await client.submitTransaction(
      Transaction.fromBytes((await signUnordered(key, chain.chainId, cancel)).toBytes()),
    );
  expect(listCancelledIds()).toEqual([[1n]]);
});

test("none follows the orders of another signer, a post-dated order, or an order without a step", async () => {
  await signAhead([place], client.openSession(await SigningKey.deriveTestAccount(2)));
  await signAhead([place], client.openSession(key, { delegation: { account: key.address, grantId: 1n } }));
  await client.openSession(key).signOperation(place, { validFrom: (Date.now() + 10_000) * 1000 });
  await client.openSession(key).signOperation(place);
  await client.openSession(key).submitOperation(cancel);
  expect(listCancelledIds()).toEqual([]);
});
