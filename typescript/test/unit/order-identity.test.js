/** An order keeps its ID, a default `validFrom` never decreases or leads the chain, and no order is post-dated. */

import { setTimeout as sleepFor } from "node:timers/promises";
import { beforeEach, describe, expect, onTestFinished, test, vi } from "vitest";
import {
  OrderIdChangedError,
  PostDatedOrderError,
  signUnordered,
  UnverifiedClockError,
} from "../../dist/index.js";
import { advanceClock, mockMonotonicClock } from "../support/clock.js";
import { MockChain } from "../support/mock-chain.js";
import { buildRpcError, createClient, startNode } from "../support/mock-node.js";
import { cancel, key, place, transfer } from "../support/sessions.js";

const replace = { op: "replace", market: 0, orderId: 1n, price: 2n, quantity: 1n };
const buildBatch = (...items) => ({ op: "batch", mode: "per_item", items });

/** The true time, which `advanceClock` does not change. */
const readTrueTime = () => Math.round((performance.timeOrigin + performance.now()) * 1000);

/** The answer of a node that is behind the validators. */
const failBarrier = () => Promise.reject(buildRpcError("NodeBehind"));

let chain, signer;
beforeEach(() => {
  vi.useRealTimers();
  chain = new MockChain();
  vi.useFakeTimers({ toFake: ["Date"], now: Date.now() });
  signer = { address: key.address, signBytes: vi.fn((bytes) => key.signBytes(bytes)) };
});

/** Returns a node whose chain commits over `W` blocks before each `getBlock`. */
function startAdvancingNode(overrides = {}) {
  return startNode(chain, {
    getBlock(params) {
      for (let index = 0; index < 13; index++) chain.commitBlock([], { time: readTrueTime() });
      return this.getBlock(params);
    },
    ...overrides,
  });
}

describe.each(["a session", "signUnordered"])("%s", (kind) => {
  function openSigner(client) {
    const session = client.openSession(signer);
    return (operation, options) =>
      kind === "a session"
        ? session.signOperation(operation, options)
        : signUnordered(signer, client.chainId, operation, options);
  }

  test("signs no replacement with another ID", async () => {
    const signOperation = openSigner(createClient([await startAdvancingNode()]));
    const renaming = { ...replace, newOrderId: 2n };
    for (const operation of [renaming, buildBatch(cancel, renaming)])
      await expect(signOperation(operation)).rejects.toThrow(OrderIdChangedError);
    await expect(signOperation(cancel, { formerIds: [] })).rejects.toThrow('unknown option "formerIds"');
    expect(signer.signBytes).not.toHaveBeenCalled();
    for (const operation of [replace, { ...replace, newOrderId: 1n }])
      expect((await signOperation(operation)).payload.operation.newOrderId).toBe(1n);
  });

  test("post-dates no order, but a payment and a cancel", async () => {
    const signOperation = openSigner(createClient([await startAdvancingNode()]));
    const validFrom = Date.now() * 1000;
    for (const operation of [
      place,
      replace,
      { op: "schedule_cancel", deadline: null },
      buildBatch(cancel, place),
    ])
      await expect(signOperation(operation, { validFrom })).rejects.toThrow(PostDatedOrderError);
    expect(signer.signBytes).not.toHaveBeenCalled();
    for (const [operation, offsetUs] of [
      [place, -5_000_000],
      [transfer, 0],
      [cancel, 1],
    ]) {
      const options = { validFrom: validFrom + offsetUs };
      expect(await signOperation(operation, options)).toMatchObject(options);
    }
  });

  test.each([12_000, 600_000])("keeps its order through steps of the clock by %i ms", async (stepMs) => {
    const signOperation = openSigner(createClient([await startAdvancingNode()]));
    let previous = await signOperation(place);
    for (const durationMs of [stepMs, -stepMs, -stepMs, 2 * stepMs]) {
      advanceClock(durationMs);
      const transaction = await signOperation(cancel);
      expect(transaction.validFrom).toBeGreaterThan(previous.validFrom);
      expect(transaction.validFrom).toBeLessThan(chain.tip.time);
      expect(transaction.expiresAt).toBeGreaterThan(readTrueTime() + 20_000_000);
      expect(transaction.sessionId).toBe(previous.sessionId);
      previous = transaction;
    }
  });

  test("signs nothing at a start in a stall, and signs once the chain continues", async () => {
    const signOperation = openSigner(createClient([await startNode(chain)], { requestTimeoutMs: 500 }));
    advanceClock(60_000);
    await expect(signOperation(cancel)).rejects.toThrow(UnverifiedClockError);
    expect(signer.signBytes).not.toHaveBeenCalled();
    chain.commitBlock();
    expect((await signOperation(cancel)).validFrom).toBe((Date.now() - 5000) * 1000);
  });
});

test("a stall after a verified header needs no poll, but a suspension does", async () => {
  const advanceMonotonicClock = mockMonotonicClock();
  const node = await startNode(chain);
  const client = createClient([node]);
  await client.getTime();
  advanceClock(60_000);
  advanceMonotonicClock(60_000);
  expect(await client.getTime()).toBe(Date.now() * 1000);
  expect(node.countCalls("getBlock")).toBe(1);
  advanceClock(3_600_000);
  chain.commitBlock();
  expect(await client.getTime()).toBe(Date.now() * 1000);
  expect(node.countCalls("getBlock")).toBe(2);
});

test("a fast clock is verified once, and its transactions are confirmed", async () => {
  const node = await startAdvancingNode();
  const client = createClient([node]);
  advanceClock(600_000);
  expect(await client.getTime()).toBeLessThanOrEqual(readTrueTime() + 2_000_000);
  const [session, callCount] = [client.openSession(key), node.countCalls("getBlock")];
  const transaction = await session.signOperation(place);
  expect(node.countCalls("getBlock")).toBe(callCount);
  chain.commitBlock([transaction], { time: readTrueTime() });
  expect((await client.submitTransaction(transaction)).status).toBe("confirmed");
});

test("the verification of a fast clock does not wait for a suspended endpoint", async () => {
  const frozen = await startNode(chain, {
    getStatus: (_, { socket }) => socket.terminate(),
    getBlock: () => new Promise(() => {}),
  });
  const client = createClient([frozen, await startAdvancingNode()]);
  await client.getStatus();
  advanceClock(7000);
  expect(await client.getTime()).toBeLessThan(Date.now() * 1000);
});

test("an outdated node that reveals its blocks one by one sets no signing time", async () => {
  const blocks = [1, 2, 3, 4, 5].map(() => chain.commitBlock());
  const outdated = await startNode(chain, { getBlock: () => (blocks.shift() ?? chain.blocks[6]).answer });
  advanceClock(60_000);
  chain.commitBlock();
  const slow = await startNode(chain, { getBlock: () => sleepFor(1000).then(() => chain.tip.answer) });
  expect(await createClient([outdated, slow]).getTime()).toBe(Date.now() * 1000);
});

test("a node that replays old blocks sets no signing time", async () => {
  const node = await startNode(chain, {
    getBlock() {
      for (let index = 0; index < 13; index++) chain.commitBlock([], { time: chain.tip.time + 400_000 });
      return chain.tip.answer;
    },
    getTransaction: failBarrier,
  });
  advanceClock(600_000);
  await expect(createClient([node], { requestTimeoutMs: 1000 }).getTime()).rejects.toThrow(
    UnverifiedClockError,
  );
});

describe("a correct clock is not capped", () => {
  const options = { requestTimeoutMs: 1000 };

  test("by a node with a constant lag, while another is unreachable", async () => {
    const lagging = await startAdvancingNode({ getTransaction: failBarrier });
    const unreachable = await startNode(chain, { getBlock: (_, { socket }) => socket.terminate() });
    advanceClock(15_000);
    const client = createClient([lagging, unreachable], options);
    await expect(client.getTime()).rejects.toThrow(UnverifiedClockError);
  });

  test("by the blocks that were in flight before a stall", async () => {
    const lastHeight = chain.tip.height + 12;
    const node = await startNode(chain, {
      getBlock() {
        if (chain.tip.height < lastHeight) chain.commitBlock([], { time: chain.tip.time + 10_000 });
        return chain.tip.answer;
      },
    });
    advanceClock(14_000);
    const client = createClient([node], options);
    await expect(client.getTime()).rejects.toThrow(UnverifiedClockError);
    chain.commitBlock();
    expect(await client.getTime()).toBe(Date.now() * 1000);
  });

  test("in a stall by a node that replays old blocks and lies about its barrier, beside a slow one", async () => {
    const blocks = Array.from({ length: 60 }, () => chain.commitBlock());
    const replaying = await startNode(chain, {
      getBlock: () => (blocks.splice(0, 13).pop() ?? chain.tip).answer,
      getTransaction: () => ({ status: "unknown", height: 1 }),
    });
    const slow = await startNode(chain, { getBlock: () => sleepFor(800).then(() => chain.tip.answer) });
    advanceClock(15_000);
    const client = createClient([replaying, slow], { requestTimeoutMs: 2000 });
    await expect(client.getTime()).rejects.toThrow(UnverifiedClockError);
  });

  // Known issue: the client gets no proof of the barrier.
  test.fails("by the only reachable node, which replays old blocks and lies about its barrier", async () => {
    const client = createClient([await startAdvancingNode()], options);
    advanceClock(15_000);
    await expect(client.getTime()).rejects.toThrow(UnverifiedClockError);
  });
});

test("a cancel follows the order that was signed with the same fast clock before a client was open", async () => {
  advanceClock(12_000);
  const order = await signUnordered(key, chain.chainId, place);
  const session = createClient([await startAdvancingNode()]).openSession(key);
  expect((await session.signOperation(cancel)).validFrom).toBe(order.validFrom + 1);
});

test("signings that wait for the clock keep the order of their calls, also across clients", async () => {
  const silent = await startNode(chain, { getBlock: () => new Promise(() => {}) });
  const [first, second] = [silent, await startNode(chain)].map((node) =>
    createClient([node]).openSession(key),
  );
  const transactions = await Promise.all([
    first.signOperation(place),
    second.signOperation(cancel),
    first.signOperation(transfer, { validFrom: Date.now() * 1000 }),
  ]);
  expect(transactions[1].validFrom).toBe(transactions[0].validFrom + 1);
  expect(transactions[2].after).toBe(transactions[0].validFrom);
  await expect(first.signOperation(cancel)).rejects.toThrow("use another session");
});

describe("an external signer", () => {
  test.each([undefined, 3])(
    "with a maxConcurrentCalls of %s gets no more, from any session",
    async (limit) => {
      let [openCount, maxOpenCount] = [0, 0];
      signer.maxConcurrentCalls = limit;
      signer.signBytes = async (bytes) => {
        maxOpenCount = Math.max(maxOpenCount, ++openCount);
        await sleepFor(5);
        return key.signBytes(bytes).finally(() => openCount--);
      };
      const client = createClient([await startNode(chain)]);
      const sessions = [client.openSession(signer), client.openSession(signer)];
      await Promise.all(
        Array(4)
          .fill(sessions)
          .flat()
          .map((session) => session.signOperation(transfer))
          .concat(signUnordered(signer, chain.chainId, transfer)),
      );
      expect(maxOpenCount).toBe(limit ?? 1);
    },
  );

  test.fails("signs a cancel within its lifetime of 30 s behind 120 payments of 250 ms each", async () => {
    const advanceMonotonicClock = mockMonotonicClock(true);
    const client = createClient([await startNode(chain)]);
    await client.getTime();
    signer.signBytes = (bytes) => sleepFor(0).then(() => advanceMonotonicClock(250) ?? key.signBytes(bytes));
    const [payroll, signed] = [client.openSession(signer), []];
    const signOperation = (session, operation) =>
      session.signOperation(operation).then(() => signed.push(operation));
    await Promise.all([
      ...Array.from({ length: 120 }, () => signOperation(payroll, transfer)),
      signOperation(client.openSession(signer), cancel),
    ]);
    expect(signed.indexOf(cancel)).toBeLessThan(120);
  });

  test("delays no later call beyond the timeout, and its late answer counts", async () => {
    const advanceMonotonicClock = mockMonotonicClock();
    const timer = setInterval(() => advanceMonotonicClock(1000), 20);
    onTestFinished(() => clearInterval(timer));
    signer.signBytes.mockImplementationOnce((bytes) =>
      sleepFor(0)
        .then(() => later)
        .then(() => key.signBytes(bytes)),
    );
    const [earlier, later] = [0, 1].map(() => signUnordered(signer, chain.chainId, transfer));
    expect(await (await earlier).verifySignature(chain.chainId)).toBe(true);
  });
});
