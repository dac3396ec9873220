/** A local clock that is ahead makes no healthy endpoint look outdated or silent. */

import { beforeEach, expect, test, vi } from "vitest";
import { advanceClock, freezeClock, mockMonotonicClock } from "../support/clock.js";
import { MockChain } from "../support/mock-chain.js";
import { buildRpcError, createClient, startNode } from "../support/mock-node.js";
import { key, PENDING, transfer } from "../support/sessions.js";

let chain, advanceMonotonicClock;
beforeEach(() => {
  freezeClock();
  advanceMonotonicClock = mockMonotonicClock(true);
  chain = new MockChain();
});

test("reads stay at the first endpoint", async () => {
  const nodes = [await startNode(chain), await startNode(chain)];
  const client = createClient(nodes);
  advanceClock(7000);
  for (let index = 0; index < 3; index++)
    expect(client.isOutdated((await client.getBalances(key.address)).header)).toBe(true);
  expect(nodes.map((node) => node.countCalls("getAccount"))).toEqual([3, 0]);
});

test("the timeout of a send begins when the block time can have reached validFrom", async () => {
  const [first, second] = [await startNode(chain), await startNode(chain)];
  first.overrides.sendTransactions = () => [PENDING];
  const client = createClient([first, second], { resendTimeoutMs: 1000 });
  await client.getBlock();
  advanceClock(8000);
  // The window of a signer that has no client.
  const validFrom = (Date.now() - 5000) * 1000;
  const outcome = client.openSession(key).submitOperation(transfer, { validFrom });
  await vi.waitFor(() => expect(first.countCalls("sendTransactions")).toBe(1), 30_000);
  // The poll of the block time follows the check of the timeout.
  const countPolls = () => first.countCalls("getBlock") + second.countCalls("getBlock");
  const pollCount = countPolls();
  advanceMonotonicClock(2000);
  await vi.waitFor(() => expect(countPolls()).toBeGreaterThan(pollCount + 1), 30_000);
  await client.getBlock();
  expect(second.countCalls("sendTransactions")).toBe(0);
  advanceMonotonicClock(2500);
  expect((await outcome).status).toBe("confirmed");
});

test("a suspension is short again after a long time without one", async () => {
  let isFailing;
  const first = await startNode(chain, {
    getAccount: () => (isFailing ? Promise.reject(buildRpcError("InternalError")) : chain.proveState()),
  });
  const client = createClient([first, await startNode(chain)], { maxBlockAgeMs: 1e7 });
  for (let index = 0; index < 3; index++) {
    isFailing = true;
    await client.getBalances(key.address);
    isFailing = false;
    advanceMonotonicClock(1000);
    const callCount = first.countCalls("getAccount");
    await vi.waitFor(async () => {
      await client.getBalances(key.address);
      expect(first.countCalls("getAccount")).toBeGreaterThan(callCount);
    }, 4000);
    advanceMonotonicClock(100_000);
  }
});

test("a replaced connection stays open until the first notification of a stream", async () => {
  let subscription, readSocket;
  const node = await startNode(chain, {
    subscribeBlocks(_, context) {
      subscription = context;
    },
    getAccount(_, { socket }) {
      readSocket = socket;
      return chain.proveState();
    },
  });
  const client = createClient([node]);
  const stream = await client.subscribeBlocks({ fromHeight: chain.tip.height });
  const update = stream.next();
  await vi.waitFor(() => expect(subscription).toBeDefined(), 30_000);
  const { socket, sendNotification } = subscription;
  advanceClock(7000);
  advanceMonotonicClock(1500);
  // The first read replaces the connection, and the second one uses its successor.
  for (let index = 0; index < 2; index++) await client.getBalances(key.address);
  expect(socket.readyState).toBe(socket.OPEN);
  sendNotification({ block: chain.tip.answer });
  expect((await update).value.header.height).toBe(chain.tip.height);
  await vi.waitFor(() => expect(socket.readyState).toBe(socket.CLOSED), 30_000);
  // The late end of that subscription is no fault of the successor, which is old enough to be replaced.
  advanceClock(-7000);
  advanceMonotonicClock(1500);
  const nextUpdate = stream.next();
  await vi.waitFor(() => expect(node.countCalls("subscribeBlocks")).toBe(2), 30_000);
  expect(subscription.socket === readSocket).toBe(true);
  subscription.sendNotification({ block: chain.commitBlock().answer });
  expect((await nextUpdate).value.header.height).toBe(chain.tip.height);
});

test.each([
  ["stays at a current node", 0, 0],
  ["leaves a node with a constant lag that another one proves", 30_000, 1],
])("a stream %s", async (_, lagMs, expectedCount) => {
  let sendNotification;
  const subscribeBlocks = (_, context) => {
    ({ sendNotification } = context);
    sendNotification({ block: chain.tip.answer });
  };
  const currentChain = lagMs > 0 ? chain.createFork() : chain;
  if (lagMs > 0)
    for (let index = 0; index < 100; index++)
      currentChain.commitBlock([], { time: (Date.now() + lagMs) * 1000 + index });
  const nodes = [
    await startNode(chain, { subscribeBlocks }),
    await startNode(currentChain, { subscribeBlocks }),
  ];
  const stream = await createClient(nodes).subscribeBlocks({ fromHeight: chain.tip.height });
  advanceClock(lagMs + (lagMs > 0 ? 0 : 7000));
  await stream.next();
  for (let index = 0; index < 40 && nodes[1].countCalls("subscribeBlocks") === 0; index++) {
    const update = stream.next();
    advanceClock(1000);
    advanceMonotonicClock(1000);
    sendNotification({ block: chain.commitBlock([], { time: chain.tip.time + 1_000_000 }).answer });
    await update;
  }
  expect(nodes[1].countCalls("subscribeBlocks")).toBe(expectedCount);
});
