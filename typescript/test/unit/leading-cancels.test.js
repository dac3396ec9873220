/** A cancel of the new ID of an abandoned replacement also removes the old order, and no other one. */

import { beforeEach, expect, test, vi } from "vitest";
import { advanceClock } from "../support/clock.js";
import { waitUntil } from "../support/helpers.js";
import { MockChain } from "../support/mock-chain.js";
import { buildRpcError, createClient, startNode } from "../support/mock-node.js";
import {
  freezeLaterClock,
  INVALID,
  key,
  listStatuses,
  PENDING,
  place,
  RATE_LIMITED,
  submitOperations,
  transfer,
} from "../support/sessions.js";

const buildCancel = (orderId) => ({ op: "cancel", market: 0, orderId });
const buildRenaming = (orderId, newOrderId) => ({
  op: "replace",
  market: 0,
  orderId,
  newOrderId,
  price: 1n,
  quantity: 1n,
});
const renaming = buildRenaming(1n, 2n);

let chain, node, client, session;
beforeEach(async () => {
  freezeLaterClock();
  chain = new MockChain();
  node = await startNode(chain);
  refuseTransactions("replace 1");
  client = createClient([node]);
  session = client.openSession(key);
});

/** A batch is in brackets. */
function describeOperation({ op, orderId, items }) {
  return items ? `[${items.map(describeOperation).join(", ")}]` : `${op} ${orderId ?? ""}`.trim();
}

const describeTransaction = ({ payload }) => (payload ? describeOperation(payload.operation) : "skip");
const listExecuted = () => chain.listTransactions().map(describeTransaction);
const executeOperations = async (...operations) =>
  listStatuses(await submitOperations(client, operations, { session }));

function refuseTransactions(...descriptions) {
  node.interceptTransaction = (transaction) =>
    descriptions.includes(describeTransaction(transaction)) && INVALID;
}

test("a skip names the leading cancel, which has the expiry of the caller's", async () => {
  // The skip would not need to name a leading cancel that is confirmed already.
  node.overrides.sendTransactions = (params, context) =>
    params.transactions.length === 1 ? [RATE_LIMITED] : node.sendTransactions(params, context);
  await executeOperations(renaming, { ...buildCancel(2n), lifetimeMs: 9000 });
  expect(listExecuted()).toEqual(["[cancel 1]", "skip", "cancel 2"]);
  const [leading, skip, cancel] = chain.listTransactions();
  expect([skip.after, leading.expiresAt]).toEqual([leading.validFrom, cancel.expiresAt]);
});

test("a cancel names its leading cancel after the floor has passed the renaming, and a repetition has none", async () => {
  for (const operation of [renaming, transfer, buildCancel(2n), buildCancel(2n)])
    await executeOperations(operation);
  expect(listExecuted()).toEqual(["transfer", "[cancel 1]", "cancel 2", "cancel 2"]);
  const [, leading, cancel] = chain.listTransactions();
  expect(cancel.after).toBe(leading.validFrom);
});

test.each([
  ["a later renaming", [buildRenaming(2n, 3n), buildRenaming(3n, 4n), buildCancel(4n)], true],
  ["a cancel-all from the new ID", [{ op: "cancel_all", fromOrderId: 2n }], true],
  ["a cancel-all of both IDs", [{ op: "cancel_all" }], false],
  ["a cancel in another market", [{ ...buildCancel(2n), market: 1 }], false],
  ["a cancel of the old ID", [buildCancel(1n), buildCancel(2n)], false],
  ["a reuse of the old ID", [place, buildCancel(2n)], false],
  ["a reuse of the new ID", [{ ...place, orderId: 2n }, buildCancel(2n)], false],
])(
  "after %s, the old ID gets a leading cancel only if it still names the order",
  async (_, operations, isExpected) => {
    for (const operation of [renaming, ...operations]) await executeOperations(operation);
    expect(listExecuted().filter((text) => text.startsWith("["))).toEqual(isExpected ? ["[cancel 1]"] : []);
  },
);

test("a leading cancel precedes a pending reuse of the old ID", async () => {
  await executeOperations(renaming, place, buildCancel(2n));
  expect(listExecuted()[0]).toBe("[cancel 1]");
});

test("an executed renaming needs none", async () => {
  refuseTransactions();
  await executeOperations(renaming, buildCancel(2n));
  expect(listExecuted()).toEqual(["replace 1", "cancel 2"]);
});

test("a cancel that is never submitted has none", async () => {
  await executeOperations(renaming);
  await session.signOperation(buildCancel(2n));
  await executeOperations(buildCancel(9n));
  expect(listExecuted()).toEqual(["skip", "cancel 9"]);
});

test("a leading cancel ends with the caller's, and the next one gets its own", async () => {
  await executeOperations(renaming);
  node.interceptTransaction = () => ({ error: buildRpcError("MempoolFull") });
  const callCount = node.countCalls("sendTransactions");
  const outcome = session.submitOperation(buildCancel(2n), { lifetimeMs: 1000 });
  await waitUntil(() => node.countCalls("sendTransactions") > callCount);
  advanceClock(2000);
  chain.commitBlock();
  expect((await outcome).status).toBe("expired");
  refuseTransactions();
  await executeOperations(transfer);
  expect(listExecuted()).toEqual(["transfer"]);
  await executeOperations(buildCancel(2n));
  expect(listExecuted()).toEqual(["transfer", "[cancel 1]", "cancel 2"]);
});

test("a leading cancel that cannot pay is skipped", async () => {
  refuseTransactions("replace 1", "[cancel 1]");
  for (const operation of [renaming, buildCancel(2n)]) await executeOperations(operation);
  expect(listExecuted()).toEqual(["skip", "cancel 2"]);
});

test.each([
  [1, "[cancel 1]"],
  [3, "skip"],
])("after %i failures of the signer, a cancel follows %s", async (failureCount, expected) => {
  const signBytes = vi.fn((bytes) => key.signBytes(bytes));
  session = client.openSession({ address: key.address, signBytes });
  await executeOperations(renaming);
  const transaction = await session.signOperation(buildCancel(2n));
  for (let index = 0; index < failureCount; index++) signBytes.mockRejectedValueOnce(new Error("declined"));
  await client.submitTransaction(transaction);
  expect(listExecuted()).toEqual([expected, "cancel 2"]);
});

test("a leading cancel has the delegation and the sponsor of its session", async () => {
  const options = { delegation: { account: key.address, grantId: 7n }, sponsor: key.address };
  session = client.openSession(key, options);
  for (const operation of [renaming, buildCancel(2n)]) await executeOperations(operation);
  expect(chain.listTransactions().map(({ payload }) => payload)).toMatchObject([options, options]);
});

test("a session whose transactions another client submits names no leading cancel", async () => {
  refuseTransactions();
  const otherClient = createClient([node]);
  for (const operation of [renaming, buildCancel(2n)]) {
    await otherClient.submitTransaction(await session.signOperation(operation));
    advanceClock(60_000);
  }
  expect(listExecuted()).toEqual(["replace 1", "cancel 2"]);
});

// Known issue: the cancel was signed before the skip, so it does not name its leading cancel.
test.fails("a node cannot drop the leading cancel of a cancel that was signed before the renaming's skip", async () => {
  const operations = [renaming, transfer, buildCancel(2n)];
  const [first, second, cancel] = await Promise.all(operations.map((item) => session.signOperation(item)));
  await Promise.all([first, second].map((transaction) => client.submitTransaction(transaction)));
  let dropCount = 0;
  node.interceptTransaction = (transaction) =>
    describeTransaction(transaction) === "[cancel 1]" && dropCount++ === 0 && PENDING;
  await client.submitTransaction(cancel);
  expect(listExecuted()).toEqual(["skip", "transfer", "[cancel 1]", "cancel 2"]);
});

test("the leading cancel precedes the renaming although a later payment was skipped first", async () => {
  const ownClient = createClient([node], { resendTimeoutMs: 50 });
  session = ownClient.openSession(key);
  let isRenamingLost = true;
  // A node checks the fee before the predecessor.
  const checkSessionRule = node.checkSessionRule.bind(node);
  node.checkSessionRule = (transaction, accepted) => {
    const text = describeTransaction(transaction);
    if (text === "skip" && transaction.after !== undefined) isRenamingLost = false;
    if (text === "replace 1") return isRenamingLost ? PENDING : INVALID;
    return text === "transfer" ? INVALID : checkSessionRule(transaction, accepted);
  };
  const first = await session.signOperation(renaming);
  ownClient.submitTransaction(first);
  await waitUntil(() => node.countCalls("sendTransactions") > 0);
  session.submitOperation(transfer);
  await session.submitOperation(buildCancel(2n));
  const [leading] = chain.listTransactions();
  expect([describeTransaction(leading), leading.validFrom]).toEqual(["[cancel 1]", first.validFrom - 1]);
});

test("an atomic batch has none", async () => {
  await executeOperations(renaming);
  await executeOperations({ op: "batch", mode: "all_or_nothing", items: [buildCancel(2n), buildCancel(7n)] });
  expect(listExecuted()).toEqual(["[cancel 2, cancel 7]"]);
});

test("the cancel-all of an atomic batch has one if it reaches only the new ID", async () => {
  await executeOperations(renaming);
  const items = [{ op: "cancel_all", market: 0, fromOrderId: 2n }];
  await executeOperations({ op: "batch", mode: "all_or_nothing", items });
  expect(listExecuted()).toEqual(["[cancel 1]", "[cancel_all]"]);
});

test.each([1n, 2n])("a refused order with ID %s ends no renaming", async (orderId) => {
  refuseTransactions("replace 1", `place ${orderId}`);
  for (const operation of [renaming, { ...place, orderId }, buildCancel(2n)])
    await executeOperations(operation);
  expect(listExecuted()).toEqual(["[cancel 1]", "cancel 2"]);
});
