/** When a session stops waiting for one of its transactions, and when it must not. */

import { setTimeout as sleepFor } from "node:timers/promises";
import { beforeEach, describe, expect, onTestFinished, test, vi } from "vitest";
import { Transaction } from "../../dist/index.js";
import { advanceClock, freezeClock, mockMonotonicClock } from "../support/clock.js";
import { waitUntil } from "../support/helpers.js";
import { MockChain } from "../support/mock-chain.js";
import { buildRpcError, createClient, startNode } from "../support/mock-node.js";
import {
  cancel,
  INVALID,
  key,
  listStatuses,
  PENDING,
  PREDECESSOR_MISSING,
  place,
  RATE_LIMITED,
  submitOperations,
  transfer,
} from "../support/sessions.js";

let chain;
beforeEach(() => {
  freezeClock();
  chain = new MockChain();
});

/** The node answers each transaction with its `answer` while that is set, and commits a call that starts with a skip. */
async function startWithholdingNode(answer = PENDING) {
  const node = await startNode(chain, {
    sendTransactions(params, context) {
      const hasSkip = Transaction.fromBase64(params.transactions[0]).isSkip;
      return this.answer && !hasSkip
        ? params.transactions.map(() => this.answer)
        : this.sendTransactions(params, context);
    },
  });
  return Object.assign(node, { answer });
}

/** Waits for `count` more calls of `method`. */
function waitForCalls(node, method, count) {
  const expectedCount = node.countCalls(method) + count;
  return waitUntil(() => node.countCalls(method) >= expectedCount);
}

describe("a faulty node that keeps calling a cancel invalid", () => {
  async function createClientWithLateNode() {
    const faulty = await startNode(chain, {
      sendTransactions: ({ transactions }) =>
        transactions.map((_, index) => (index ? PREDECESSOR_MISSING : INVALID)),
    });
    const honest = await startNode(chain, {
      sendTransactions(params, context) {
        if (this.countCalls("sendTransactions") < 5) throw buildRpcError("NodeBehind");
        return this.sendTransactions(params, context);
      },
    });
    return createClient([faulty, honest]);
  }

  test("does not get it passed by a successor", async () => {
    const outcomes = await submitOperations(await createClientWithLateNode(), [cancel, transfer], {
      isStored: true,
    });
    expect(await listStatuses(outcomes)).toEqual(["confirmed", "confirmed"]);
  });

  test("does not end the resends of a stored one", async () => {
    const client = await createClientWithLateNode();
    const stored = (await client.openSession(key).signOperation(cancel)).toBase64();
    expect((await client.submitTransaction(Transaction.fromBase64(stored))).status).toBe("confirmed");
  });
});

test("a cancel that nodes refuse for capacity is resent while a successor waits", async () => {
  const node = await startNode(chain);
  node.interceptTransaction = ({ payload }) =>
    payload?.operation.op === "cancel" &&
    node.countCalls("sendTransactions") < 6 && { error: buildRpcError("MempoolFull") };
  expect(await listStatuses(await submitOperations(createClient([node]), [cancel, transfer]))).toEqual([
    "confirmed",
    "confirmed",
  ]);
});

test("cancels that no node takes are all refused", async () => {
  mockMonotonicClock(true);
  const client = createClient([await startWithholdingNode(INVALID)]);
  expect(await listStatuses(await submitOperations(client, [place, cancel, cancel]))).toEqual(
    Array(3).fill("refused"),
  );
});

describe("a run of unpaid cancels", () => {
  const payableCancel = { ...cancel, orderId: 2n };
  const isUnpaid = ({ payload }) => payload?.operation.orderId === 1n;

  /** The node refuses each unpaid transaction, and answers the payable cancel with `answer` until a skip releases it. */
  function startRefusingNode(answer) {
    return startNode(chain, {
      sendTransactions(params, context) {
        const transactions = params.transactions.map(Transaction.fromBase64);
        if (transactions.some(isUnpaid)) return transactions.map((it) => (isUnpaid(it) ? INVALID : answer));
        return this.sendTransactions(params, context);
      },
    });
  }

  test.each([
    { name: "a successor that is pending", count: 20, answer: PENDING },
    { name: "over 32 invalid ones", count: 33, answer: RATE_LIMITED },
  ])("is passed after the verdicts of three nodes on $name", async ({ count, answer }) => {
    const nodes = await Promise.all([answer, answer, answer].map(startRefusingNode));
    const outcomes = await submitOperations(createClient(nodes), [
      ...Array(count).fill(cancel),
      payableCancel,
    ]);
    await waitUntil(
      () => nodes[0].countCalls("sendTransactions") >= 5 || chain.listTransactions().length > 0,
    );
    expect(chain.listTransactions()).toHaveLength(2);
    expect(await listStatuses(outcomes)).toEqual([...Array(count).fill("refused"), "confirmed"]);
  });

  test.each([20, 33])("is not passed if two of three nodes call %i valid ones invalid", async (count) => {
    const honest = await startNode(chain, {
      sendTransactions(params, context) {
        if (this.countCalls("sendTransactions") < 3) throw buildRpcError("NodeBehind");
        return this.sendTransactions(params, context);
      },
    });
    const client = createClient([await startRefusingNode(PENDING), await startRefusingNode(PENDING), honest]);
    const outcomes = await submitOperations(client, [...Array(count).fill(cancel), payableCancel]);
    expect(await listStatuses(outcomes)).toEqual(Array(count + 1).fill("confirmed"));
  });

  /** Submits five refused orders with their cancels. Returns the figures up to the first call with a skip. */
  async function measureFirstSkips(endpointCount = 1) {
    const skipCounts = [];
    const overrides = {
      sendTransactions(params) {
        const transactions = params.transactions.map(Transaction.fromBase64);
        skipCounts.push(transactions.filter(({ payload }) => !payload).length);
        return transactions.map((it) => (isUnpaid(it) ? INVALID : PREDECESSOR_MISSING));
      },
    };
    const nodes = await Promise.all(Array.from({ length: endpointCount }, () => startNode(chain, overrides)));
    const client = createClient(nodes);
    const session = client.openSession(key);
    const operations = [...Array(5).fill([place, cancel]).flat(), payableCancel];
    const transactions = await Promise.all(operations.map((operation) => session.signOperation(operation)));
    const signBytes = key.signBytes.bind(key);
    let [openCount, maxOpenCount] = [0, 0];
    const spy = vi.spyOn(key, "signBytes").mockImplementation((bytes) => {
      maxOpenCount = Math.max(maxOpenCount, ++openCount);
      return signBytes(bytes).finally(() => openCount--);
    });
    onTestFinished(() => spy.mockRestore());
    for (const transaction of transactions) void client.submitTransaction(transaction);
    await waitUntil(() => skipCounts.some(Boolean));
    return { maxOpenCount, skipCount: skipCounts.find(Boolean) };
  }

  test.each([1, 4])(
    "between refused orders gets its skips signed one at a time, with an endpoint count of %i",
    async (endpointCount) => {
      // With one endpoint, the skips are signed during a pause, which must end. With four, no pause precedes them.
      mockMonotonicClock(endpointCount > 1);
      expect((await measureFirstSkips(endpointCount)).maxOpenCount).toBe(1);
    },
  );

  /** Submits `count` refused orders with payable cancels. Each later call of the signer first awaits `onSigning`. */
  async function submitPairs(count, onSigning, firstPairOptions = {}) {
    const node = await startNode(chain);
    // Every order gets its verdict from the first call, whatever precedes it.
    const checkSessionRule = node.checkSessionRule.bind(node);
    node.checkSessionRule = (it, accepted) => (isUnpaid(it) ? INVALID : checkSessionRule(it, accepted));
    const client = createClient([node]);
    const signer = { address: key.address, signBytes: (bytes) => key.signBytes(bytes) };
    const session = client.openSession(signer);
    const operations = Array(count).fill([place, payableCancel]).flat();
    const transactions = await Promise.all(
      operations.map((operation, index) =>
        session.signOperation(operation, index < 2 ? firstPairOptions : {}),
      ),
    );
    signer.signBytes = (bytes) => Promise.resolve(onSigning()).then(() => key.signBytes(bytes));
    return transactions.map((transaction) => client.submitTransaction(transaction));
  }

  test("between refused orders gets no skip signed again after a confirmation", async () => {
    let callCount = 0;
    // The second skip names the first cancel, which is confirmed during that call or before it.
    const outcomes = await submitPairs(2, () => ++callCount === 2 && outcomes[1].then(() => sleepFor(100)));
    expect(await listStatuses([outcomes[1], outcomes[3]])).toEqual(["confirmed", "confirmed"]);
    expect(callCount).toBe(2);
  });

  test("between refused orders gets its skips signed during the pause after a refusal", async () => {
    // The pause never ends.
    mockMonotonicClock(true);
    let callCount = 0;
    await submitPairs(5, () => callCount++);
    await waitUntil(() => callCount >= 5);
    expect(chain.listTransactions()).toEqual([]);
  });

  test("between refused orders gets no later skip signed during the pause once the signer fails", async () => {
    // Neither the pause nor the retry delay of the signer ends.
    mockMonotonicClock(true);
    let callCount = 0;
    await submitPairs(5, () => Promise.reject(new Error(`signer call ${++callCount} failed`)));
    await waitUntil(() => callCount > 0);
    await sleepFor(200);
    expect(callCount).toBe(1);
  });

  test("between refused orders gets later cancels confirmed if one signer call never returns", async () => {
    const advanceMonotonicClock = mockMonotonicClock();
    let callCount = 0;
    const outcomes = await submitPairs(2, () => ++callCount === 1 && new Promise(() => {}));
    await waitUntil(() => callCount > 0);
    // The windows last 25 s.
    for (let elapsedMs = 0; elapsedMs < 30_000; elapsedMs += 2000) {
      advanceMonotonicClock(2000);
      advanceClock(2000);
      chain.commitBlock();
      await sleepFor(50);
    }
    expect((await outcomes[3]).status).toBe("confirmed");
  });

  test("between refused orders gets no concurrent signer call if a window ends during a call", async () => {
    let callCount = 0;
    const firstCall = new Promise(() => {});
    const outcomes = await submitPairs(2, () => ++callCount === 1 && firstCall, { lifetimeMs: 1000 });
    await waitUntil(() => callCount > 0);
    advanceClock(1100);
    chain.commitBlock();
    await outcomes[1];
    await sleepFor(200);
    expect(callCount).toBe(1);
  });

  // Known issue: outside a pause, each call has one more skip, and its refusal causes a failover.
  test.fails("between refused orders gets its skips sent in one call", async () => {
    // Three refusals abandon the orders, and no pause precedes the call to the fourth endpoint.
    expect((await measureFirstSkips(4)).skipCount).toBe(5);
  });
});

// Known issue: the verdict of one of two endpoints could be false.
test.fails("a cancel passes an unpaid one that no node includes, although one of two endpoints is down", async () => {
  const node = await startNode(chain);
  node.interceptTransaction = ({ payload }) => payload?.operation.orderId === 1n && INVALID;
  const down = await startNode(chain, {
    sendTransactions: () => Promise.reject(buildRpcError("NodeBehind")),
  });
  await submitOperations(createClient([node, down]), [cancel, { ...cancel, orderId: 2n }]);
  await waitUntil(() => down.countCalls("sendTransactions") >= 5 || chain.listTransactions().length > 0);
  expect(chain.listTransactions()).toHaveLength(2);
});

describe("the next endpoint is used", () => {
  test("if a node spaces out the confirmations of a backlog", async () => {
    const advanceMonotonicClock = mockMonotonicClock(true);
    let commitTransaction;
    const slow = await startNode(chain, {
      sendTransactions({ transactions }, context) {
        commitTransaction ??= (index) =>
          this.sendTransactions({ transactions: [transactions[index]] }, context);
        return transactions.map(() => PENDING);
      },
    });
    const client = createClient([slow, await startNode(chain)], { resendTimeoutMs: 1000 });
    const outcomes = await submitOperations(client, [place, place, place]);
    await waitUntil(() => commitTransaction);
    advanceMonotonicClock(600);
    commitTransaction(0);
    await outcomes[0];
    advanceMonotonicClock(600);
    expect((await outcomes[2]).status).toBe("confirmed");
  });

  test("if each transaction expires before its timeout", async () => {
    const advanceMonotonicClock = mockMonotonicClock(true);
    const silent = await startNode(chain, {
      sendTransactions: ({ transactions }) => transactions.map(() => PENDING),
    });
    const client = createClient([silent, await startNode(chain)], { resendTimeoutMs: 1000 });
    const session = client.openSession(key);
    const advanceClocks = (durationMs) => {
      advanceMonotonicClock(durationMs);
      advanceClock(durationMs);
      chain.commitBlock();
    };
    const first = session.submitOperation(transfer, { lifetimeMs: 700 });
    await waitForCalls(silent, "sendTransactions", 1);
    advanceClocks(600);
    const second = session.submitOperation(transfer, { lifetimeMs: 700 });
    await waitForCalls(silent, "sendTransactions", 1);
    advanceClocks(200);
    expect((await first).status).toBe("expired");
    advanceClocks(300);
    expect((await second).status).toBe("confirmed");
  });
});

describe("an expiry", () => {
  const withLifetimes = (operation, lifetimes) =>
    lifetimes.map((lifetimeMs) => ({ ...operation, lifetimeMs }));

  test("by the local clock alone passes nothing", async () => {
    const node = await startWithholdingNode();
    const client = createClient([node]);
    const outcomes = await submitOperations(client, withLifetimes(cancel, [1000, 25_000]));
    await waitForCalls(node, "sendTransactions", 1);
    advanceClock(2000);
    await waitForCalls(node, "getBlock", 5);
    advanceClock(-2000);
    expect(chain.listTransactions()).toEqual([]);
    const transactions = node.calls.find(({ method }) => method === "sendTransactions").params.transactions;
    chain.commitBlock(transactions.map(Transaction.fromBase64));
    advanceClock(30_000);
    expect(await listStatuses(outcomes)).toEqual(["confirmed", "confirmed"]);
  });

  test("by the block time alone releases the successor", async () => {
    const node = await startWithholdingNode();
    const outcomes = await submitOperations(createClient([node]), withLifetimes(transfer, [1000, 25_000]));
    chain.commitBlock([], { time: (Date.now() + 2000) * 1000 });
    expect(await listStatuses(outcomes)).toEqual(["expired", "confirmed"]);
  });

  test("of two cancels passes no third one that has time left", async () => {
    const node = await startWithholdingNode();
    const advanceMonotonicClock = mockMonotonicClock();
    const outcomes = await submitOperations(
      createClient([node]),
      withLifetimes(cancel, [4900, 4950, 5100, 25_000]),
    );
    await waitForCalls(node, "sendTransactions", 1);
    advanceMonotonicClock(5000);
    advanceClock(5000);
    chain.commitBlock();
    expect((await outcomes[2]).status).toBe("confirmed");
  });

  test.each([transfer, cancel])(
    "after another passes each $op within the doubled margin",
    async (operation) => {
      // Every 20 ms a window ends, and a commit takes 100 ms.
      const node = await startNode(chain, {
        sendTransactions(params, context) {
          const [skip, first] = params.transactions.map(Transaction.fromBase64);
          if (!skip.isSkip || first.expiresAt < chain.tip.time + 100_000)
            return params.transactions.map(() => PENDING);
          const transactions = [...this.pending].slice([...this.pending].indexOf(params.transactions[1]));
          this.sendTransactions({ transactions: [params.transactions[0], ...transactions] }, context);
          return params.transactions.map(() => PENDING);
        },
      });
      const lifetimes = Array.from({ length: 30 }, (_, index) => 1000 + 20 * index);
      const outcomes = await submitOperations(createClient([node]), withLifetimes(operation, lifetimes));
      await waitForCalls(node, "sendTransactions", 1);
      node.pending = node.calls.find(({ method }) => method === "sendTransactions").params.transactions;
      // The margins are 0, 40, 80 and 160 ms.
      for (const [stepMs, index] of [
        [1010, 0],
        [20, 1],
        [60, 4],
        [100, 9],
      ]) {
        advanceClock(stepMs);
        chain.commitBlock();
        expect((await outcomes[index]).status).toBe("expired");
      }
      expect(await listStatuses(outcomes)).toEqual(
        lifetimes.map((_, index) => (index < 18 ? "expired" : "confirmed")),
      );
    },
  );
});

describe("an accepted payment before a cancel", () => {
  test("outlasts a stall", async () => {
    const node = await startWithholdingNode();
    const advanceMonotonicClock = mockMonotonicClock(true);
    const client = createClient([node], { resendTimeoutMs: 1000 });
    const outcomes = await submitOperations(client, [transfer, cancel]);
    await waitForCalls(node, "sendTransactions", 1);
    // Its response follows the acceptances on the same connection.
    await client.getBlock();
    node.answer = { error: buildRpcError("ChainStalled") };
    advanceClock(3000);
    const timer = setInterval(() => advanceMonotonicClock(500), 50);
    onTestFinished(() => clearInterval(timer));
    await waitUntil(() => node.countCalls("sendTransactions") >= 6 || chain.listTransactions().length > 0);
    node.answer = undefined;
    expect(await listStatuses(outcomes)).toEqual(["confirmed", "confirmed"]);
  });

  test("is passed once blocks have omitted it for 2 s", async () => {
    const node = await startWithholdingNode();
    const outcomes = await submitOperations(createClient([node]), [transfer, cancel]);
    advanceClock(2001);
    chain.commitBlock();
    expect(await listStatuses(outcomes)).toEqual(["expired", "confirmed"]);
  });
});
