/** An overload of the client or of a node causes a bounded number of further calls, and ends with its cause. */

import { setTimeout as sleepFor } from "node:timers/promises";
import { beforeEach, describe, expect, test } from "vitest";
import { ClientClosedError, QueueFullError, signUnordered, VerificationError } from "../../dist/index.js";
import { ReadWindow } from "../../dist/transport/budget.js";
import { advanceClock, freezeClock, mockMonotonicClock } from "../support/clock.js";
import { collectUpdates, createDeferred, waitUntil } from "../support/helpers.js";
import { MockChain } from "../support/mock-chain.js";
import { buildRpcError, createClient, startNode } from "../support/mock-node.js";
import { key, PENDING, transfer } from "../support/sessions.js";

const MIN_WINDOW = 32;
const MAX_TOKEN_COUNT = 256;

let chain;
beforeEach(() => {
  freezeClock();
  chain = new MockChain();
});

const repeatCall = (count, call) => Array.from({ length: count }, (_, index) => call(index));
const sumCalls = (nodes, method) => nodes.reduce((sum, node) => sum + node.countCalls(method), 0);
const withholdAnswer = () => new Promise(() => {});

describe("a burst of reads", () => {
  test("has one window in flight, and then the recent ones go first", async () => {
    const advanceMonotonicClock = mockMonotonicClock(true);
    const gate = createDeferred();
    const node = await startNode(chain, {
      getBlock: () => gate.promise.then(() => chain.tip.answer),
      getAccount: () => chain.proveState(),
    });
    const client = createClient([node]);
    const reads = repeatCall(1000, () => client.getBlock());
    advanceMonotonicClock(1000);
    reads.push(client.getBalances(key.address), client.getStatus());
    await waitUntil(() => node.calls.length >= MIN_WINDOW);
    await sleepFor(100);
    expect(node.calls).toHaveLength(MIN_WINDOW);
    gate.resolve();
    await Promise.all(reads);
    expect(node.calls).toHaveLength(1002);
    expect(node.calls.slice(MIN_WINDOW, MIN_WINDOW + 2).map(({ method }) => method)).toEqual([
      "getAccount",
      "getStatus",
    ]);
  });

  test("fails locally at its deadline, without a call", async () => {
    const node = await startNode(chain, { getAccount: withholdAnswer });
    const client = createClient([node], { requestTimeoutMs: 20, connectTimeoutMs: 1e6 });
    const reads = repeatCall(MIN_WINDOW + 1, () => client.getBalances(key.address).catch((error) => error));
    expect(await reads.at(-1)).toBeInstanceOf(QueueFullError);
    client.close();
    expect(await reads[0]).toBeInstanceOf(ClientClosedError);
  });

  test("of retired blocks gets its block proofs, although it holds every permit", async () => {
    chain.commitChange(4);
    const client = createClient([await startNode(chain)]);
    await client.getBlock();
    await Promise.all(repeatCall(2 * MIN_WINDOW, () => client.getBlock(1)));
    expect((await client.getBlock(2)).height).toBe(2);
  });

  test("that every node refuses is retried within the budget", async () => {
    mockMonotonicClock(true);
    const overrides = { getAccount: () => Promise.reject(buildRpcError("RateLimited")) };
    const nodes = await Promise.all(repeatCall(4, () => startNode(chain, overrides)));
    const client = createClient(nodes);
    const reads = Promise.allSettled(repeatCall(100, () => client.getBalances(key.address)));
    await waitUntil(() => sumCalls(nodes, "getAccount") > MAX_TOKEN_COUNT);
    await sleepFor(1000);
    expect(sumCalls(nodes, "getAccount")).toBeLessThanOrEqual(100 + MAX_TOKEN_COUNT);
    client.close();
    await reads;
  });

  test.each(["RateLimited", "HistoryPruned"])("fails over after %s beyond the budget", async (kind) => {
    mockMonotonicClock(true);
    const error = buildRpcError(kind, kind === "RateLimited" ? "later" : "otherNode");
    const nodes = [
      await startNode(chain, { getAccount: () => Promise.reject(error) }),
      await startNode(chain),
    ];
    const client = createClient(nodes);
    await Promise.all(repeatCall(1000, () => client.getBalances(key.address)));
    expect(nodes[1].countCalls("getAccount")).toBe(1000);
  });

  test("of a future height shares the probes of each endpoint", async () => {
    const node = await startNode(chain);
    const client = createClient([node]);
    await Promise.allSettled(repeatCall(MIN_WINDOW, () => client.getBlock(1000)));
    const probes = node.calls.filter(({ params }) => params.height === undefined);
    expect(probes.length).toBeLessThan(MIN_WINDOW);
  });
});

describe("no read fails beside a healthy endpoint", () => {
  const OPTIONS = { requestTimeoutMs: 1000 };

  test.each([
    ["is paused", { getAccount: withholdAnswer, getBlock: withholdAnswer }, 0],
    ["withholds only bulk answers", {}, MIN_WINDOW],
  ])("if the first one %s, and holds every permit", async (_, overrides, expectedOpenCount) => {
    const faulty = await startNode(chain, { ...overrides, getOpenOrders: withholdAnswer });
    const healthy = await startNode(chain, { getOpenOrders: () => chain.proveState() });
    const client = createClient([faulty, healthy], { ...OPTIONS, connectTimeoutMs: 1000 });
    const reads = repeatCall(100, () => client.getOpenOrders(key.address));
    await client.getBalances(key.address);
    await Promise.all(reads.slice(expectedOpenCount));
    expect(healthy.countCalls("getOpenOrders")).toBe(100 - expectedOpenCount);
    await Promise.all(reads);
  });

  test.each([1, 3])("if the first %i serve fewer than the client reads", async (slowCount) => {
    const startThrottledNode = () => {
      let previousAnswer = Promise.resolve();
      const getAccount = () => {
        previousAnswer = previousAnswer.then(() => sleepFor(25));
        return previousAnswer.then(() => chain.proveState());
      };
      return startNode(chain, { getAccount });
    };
    const nodes = [...(await Promise.all(repeatCall(slowCount, startThrottledNode))), await startNode(chain)];
    const client = createClient(nodes, OPTIONS);
    // One throttled node needs 20 s for these, and the deadline is 8 s.
    await Promise.all(repeatCall(800, () => client.getBalances(key.address)));
    expect(nodes.at(-1).countCalls("getAccount")).toBeGreaterThan(400);
  });
});

/**
 * Runs a backlog of reads over a link with `roundTripMs`, which serves one per `serviceMs`. Other traffic delays the first
 * 200 by `initialDelayMs`. Returns the most reads in flight near the end.
 */
async function simulateWindow(roundTripMs, serviceMs, initialDelayMs = 0, count = 12_000) {
  const advanceMonotonicClock = mockMonotonicClock(true);
  const [readWindow, openReads] = [new ReadWindow(), []];
  let [idleAt, readCount] = [0, 0];
  const readValue = () =>
    new Promise((resolve) => {
      idleAt = Math.max(idleAt, performance.now()) + serviceMs;
      openReads.push({ resolve, answerAt: idleAt + roundTripMs + (++readCount <= 200 ? initialDelayMs : 0) });
    });
  const reads = repeatCall(count + 2000, () => readWindow.runRead(readValue, performance.now() + 1e9));
  let openCount = 0;
  for (let index = 0; openReads.length > 0; index++) {
    if (index > count - 2000 && index < count) openCount = Math.max(openCount, openReads.length);
    const { resolve, answerAt } = openReads.shift();
    advanceMonotonicClock(Math.max(answerAt - performance.now(), 0));
    resolve(true);
    await new Promise(setImmediate);
  }
  await Promise.all(reads);
  return openCount;
}

test.each([
  ["a near, full link", 2, 2, MIN_WINDOW, 80],
  ["that link after other traffic", 2, 2, MIN_WINDOW, 80, 500],
  ["a distant link", 200, 1, 200, 400],
  ["a slow node", 1900, 0.01, 1000, 1024],
])("the window fits %s", async (_, roundTripMs, serviceMs, minCount, maxCount, initialDelayMs) => {
  const openCount = await simulateWindow(roundTripMs, serviceMs, initialDelayMs);
  expect(openCount).toBeGreaterThanOrEqual(minCount);
  expect(openCount).toBeLessThanOrEqual(maxCount);
});

test("a session stays longer at an endpoint that answers while reads wait in the client", async () => {
  const advanceMonotonicClock = mockMonotonicClock(true);
  const active = await startNode(chain, { getAccount: withholdAnswer, sendTransactions: () => [PENDING] });
  const standby = await startNode(chain);
  const client = createClient([active, standby], { resendTimeoutMs: 1000 });
  const outcome = client.openSession(key).submitOperation(transfer);
  await waitUntil(() => active.countCalls("sendTransactions") > 0);
  void Promise.allSettled(repeatCall(2000, () => client.getBalances(key.address)));
  for (let index = 0; index < 4; index++) {
    advanceMonotonicClock(400);
    void client.openSession(key).submitOperation(transfer);
    await waitUntil(() => active.countCalls("sendTransactions") > index + 1);
    await sleepFor(100);
  }
  expect(standby.countCalls("sendTransactions")).toBe(0);
  advanceMonotonicClock(2500);
  expect((await outcome).status).toBe("confirmed");
});

describe("a call does not time out", () => {
  test("if the process was paused", async () => {
    const node = await startNode(chain, {
      getAccount() {
        Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 3000);
        return sleepFor(20).then(() => chain.proveState());
      },
    });
    const client = createClient([node], { requestTimeoutMs: 2000 });
    await client.getBlock();
    await client.getBalances(key.address);
    expect(node.countCalls("getAccount")).toBe(1);
  });

  test("behind earlier calls whose answers arrive", async () => {
    const node = await startNode(chain, {
      getAccount: () => sleepFor(400 * node.countCalls("getAccount")).then(() => chain.proveState()),
    });
    const client = createClient([node], { requestTimeoutMs: 2000 });
    await client.getBlock();
    await Promise.all(repeatCall(8, () => client.getBalances(key.address)));
    expect(node.countCalls("getAccount")).toBe(8);
  });
});

describe("a certificate that is sent once", () => {
  /** Returns the answer without its header, which `transformHeader` sends before the first one of each height. */
  function startSplittingNode(transformHeader = (text) => text) {
    const sentHeights = new Set();
    const splitAnswer = ({ certifiedHeader, ...answer }, socket) => {
      const params = { height: answer.height, certifiedHeader: transformHeader(certifiedHeader) };
      if (!sentHeights.has(answer.height)) socket.send(JSON.stringify({ method: "certificate", params }));
      sentHeights.add(answer.height);
      return answer;
    };
    return startNode(chain, {
      getAccount: (_, { socket }) => splitAnswer(chain.proveState(), socket),
      getTransaction: ({ id }, { socket }) => ({
        confirmation: splitAnswer(chain.proveTransaction(id), socket),
      }),
      sendTransactions(params, { socket, sendNotification }) {
        return this.sendTransactions(params, {
          sendNotification: (batch, id) => sendNotification(splitAnswer(batch, socket), id),
        });
      },
    });
  }

  test("serves reads, lookups and confirmations", async () => {
    const node = await startSplittingNode();
    const client = createClient([node]);
    const { transactionId, header } = await client.openSession(key).submitOperation(transfer);
    expect((await client.getConfirmation(transactionId)).header).toEqual(header);
    for (let index = 0; index < 3; index++)
      expect((await client.getBalances(key.address)).header).toEqual(header);
    expect(node.urls).toEqual(["/?outcomes=false&certificatesOnce=true&readTimeoutMs=8000000"]);
  });

  test.each([
    ["forged", () => new MockChain().tip.answer.certifiedHeader],
    ["missing", () => undefined],
    ["oversized", () => "A".repeat(1 << 20)],
  ])("is rejected if it is %s, although its height is verified", async (_, transformHeader) => {
    const client = createClient([await startSplittingNode(transformHeader)]);
    await client.getBlock();
    await expect(client.getBalances(key.address)).rejects.toThrow(VerificationError);
  });
});

test("reads move to the nearest endpoint, and return to it after its failure", async () => {
  const advanceMonotonicClock = mockMonotonicClock(true);
  const distant = await startNode(chain, {
    getAccount: () => advanceMonotonicClock(100) ?? chain.proveState(),
    getBlock: () => advanceMonotonicClock(100) ?? chain.tip.answer,
  });
  const near = await startNode(chain);
  const client = createClient([distant, near], { maxBlockAgeMs: 1e7 });
  const waitForNearRead = (count = near.countCalls("getAccount")) =>
    waitUntil(async () => (await client.getBalances(key.address)) && near.countCalls("getAccount") > count);
  for (let round = 0; round < 2; round++) {
    await waitForNearRead();
    const distantCount = distant.countCalls("getAccount");
    for (let index = 0; index < 20; index++) await client.getBalances(key.address);
    expect(distant.countCalls("getAccount")).toBe(distantCount);
    near.overrides = { getAccount: () => Promise.reject(buildRpcError("NodeBehind")) };
    await client.getBalances(key.address);
    near.overrides = {};
  }
});

test("a near endpoint that answers only its probes fast gets a minority of the reads", async () => {
  const advanceMonotonicClock = mockMonotonicClock(true);
  const distant = await startNode(chain, {
    getAccount: () => advanceMonotonicClock(50) ?? chain.proveState(),
    getBlock: () => advanceMonotonicClock(50) ?? chain.tip.answer,
  });
  const slow = await startNode(chain, {
    getAccount: () => advanceMonotonicClock(1500) ?? chain.proveState(),
  });
  const client = createClient([distant, slow], { maxBlockAgeMs: 1e7 });
  for (let index = 0; index < 1000; index++) await client.getBalances(key.address);
  expect(slow.countCalls("getAccount")).toBeLessThan(300);
});

test("the reads of a stall poll the endpoints within the budget", async () => {
  mockMonotonicClock(true);
  const nodes = await Promise.all(repeatCall(8, () => startNode(chain)));
  const client = createClient(nodes);
  advanceClock(60_000);
  for (let index = 0; index < 200; index++) await client.getBalances(key.address);
  // Each endpoint also gets one trial connection.
  expect(sumCalls(nodes, "getBlock")).toBeLessThanOrEqual(MAX_TOKEN_COUNT / 2 + 200 / 10 + 2 * nodes.length);
});

test("streams that wait for a future height share one poll", async () => {
  const node = await startNode(chain, {
    getBlock: () => chain.commitBlock().answer,
    subscribeBlocks({ fromHeight }, { sendNotification }) {
      if (fromHeight > chain.tip.height + 1) throw buildRpcError("NodeBehind");
      sendNotification({ block: (chain.blocks[fromHeight - 1] ?? chain.commitBlock()).answer });
    },
  });
  const client = createClient([node]);
  await Promise.all(repeatCall(100, () => collectUpdates(client.subscribeBlocks({ fromHeight: 8 }), 8)));
  expect(node.countCalls("getBlock")).toBeLessThanOrEqual(6);
});

test("successive expiries download each ID list once", async () => {
  const node = await startNode(chain);
  const client = createClient([node]);
  const transactions = await Promise.all(
    [1000, 2000].map((lifetimeMs) => signUnordered(key, chain.chainId, transfer, { lifetimeMs })),
  );
  for (let index = 0; index < 20; index++) chain.commitBlock();
  for (const outcome of transactions.map((transaction) => client.resolveTransaction(transaction))) {
    advanceClock(1100);
    chain.commitBlock();
    expect((await outcome).status).toBe("expired");
  }
  const heights = node.calls.flatMap(({ params }) => (params.detail ? params.height : []));
  expect(heights).toEqual([...new Set(heights)]);
});

describe("an account stream", () => {
  const sendIdle = (sendNotification) =>
    sendNotification({ idle: chain.commitBlock() && chain.proveState() });

  test.each(["subscribeAccount", "subscribeOrders"])("of %s waits for its idleIntervalMs", async (method) => {
    const subscribeTopic = (_, { sendNotification }) => {
      sendIdle(sendNotification);
      setTimeout(() => sendIdle(sendNotification), 3500);
    };
    const node = await startNode(chain, { subscribeAccount: subscribeTopic, subscribeFills: subscribeTopic });
    const client = createClient([node], { requestTimeoutMs: 1000 });
    await expect(client[method](key.address, { idleIntervalMs: 1999 })).rejects.toThrow("idleIntervalMs");
    await collectUpdates(client[method](key.address, { fromHeight: 3, idleIntervalMs: 60_000 }), 4);
    const subscriptions = node.calls.filter((call) => call.method.startsWith("subscribe"));
    expect(subscriptions.map(({ params }) => params.idleIntervalMs)).toEqual([60_000]);
  });

  test.each([1, 2])("that a node cannot catch up resumes, with %i endpoints", async (endpointCount) => {
    const subscribeAccount = ({ fromHeight }, { sendNotification }) => {
      sendIdle(sendNotification);
      if (fromHeight === 3) sendNotification({ error: buildRpcError("RateLimited", "later", 1000) });
    };
    const nodes = await Promise.all(repeatCall(endpointCount, () => startNode(chain, { subscribeAccount })));
    await collectUpdates(createClient(nodes).subscribeAccount(key.address, { fromHeight: 3 }), 4);
    const last = nodes.at(-1).calls.findLast(({ method }) => method === "subscribeAccount");
    expect(last.params).toEqual({ address: key.address, proofOnly: true, fromHeight: 4 });
  });
});
