/** Outcomes and sessions, with nodes that lie, refuse or drop. */

import { setTimeout as sleepFor } from "node:timers/promises";
import { beforeEach, describe, expect, test, vi } from "vitest";
import { ClientClosedError, signUnordered, Transaction } from "../../dist/index.js";
import { advanceClock, freezeClock, mockMonotonicClock } from "../support/clock.js";
import { createDeferred, waitUntil } from "../support/helpers.js";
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

const signTransfer = () => signUnordered(key, chain.chainId, transfer);
const listExecutedOperations = () =>
  chain.listTransactions().map(({ payload }) => payload?.operation.op ?? "skip");

function endWindows() {
  advanceClock(30_000);
  chain.commitBlock();
}

async function startInterceptingNode(interceptTransaction, overrides) {
  return Object.assign(await startNode(chain, overrides), { interceptTransaction });
}

describe("a false confirmation", () => {
  const proveOnChain = (otherChain, transaction) => {
    otherChain.commitBlock([transaction]);
    return otherChain.proveTransaction(transaction.id);
  };
  const forgeries = {
    "of another chain": (transaction) => proveOnChain(new MockChain(), transaction),
    "without a certificate": (transaction) => ({
      ...proveOnChain(chain.createFork(), transaction),
      certifiedHeader: undefined,
    }),
    "with the header of another block": (transaction) => ({
      ...proveOnChain(chain.createFork(), transaction),
      ...chain.commitBlock([{ id: chain.chainId }]).answer,
    }),
    "that is malformed": () => 7,
  };

  describe.each(["response", "notification"])("in a %s", (channel) => {
    test.each(Object.keys(forgeries))("%s is ignored", async (name) => {
      const transaction = await signTransfer();
      const confirmation = forgeries[name](transaction);
      const sendTransactions = (_, { sendNotification }) => {
        if (channel === "response") return [{ result: { status: "confirmed", confirmation } }];
        sendNotification(confirmation, "confirmations");
        return [PENDING];
      };
      const client = createClient([await startNode(chain, { sendTransactions }), await startNode(chain)]);
      const { header } = await client.submitTransaction(transaction);
      expect(chain.blocks[header.height - 1].transactions).toEqual([transaction]);
      expect(header.blockId).toBe(chain.blocks[header.height - 1].blockId.toString("hex"));
    });
  });

  test("outside the window gives unknown", async () => {
    const transaction = await signTransfer();
    chain.commitBlock([transaction], { time: transaction.expiresAt });
    expect((await createClient([await startNode(chain)]).submitTransaction(transaction)).status).toBe(
      "unknown",
    );
  });
});

describe("failover", () => {
  test.each([
    ["claims a confirmation without a proof", { result: { status: "confirmed" } }],
    ["claims an expiry", { result: { status: "expired" } }],
    ["drops the transaction", PENDING],
    ["refuses it falsely", INVALID],
    ["always limits the rate", RATE_LIMITED],
    ["is stalled", { error: buildRpcError("ChainStalled") }],
    ["answers with an unknown error", { error: buildRpcError("FutureError", "futureHint") }],
  ])("passes a node that %s, with one signature", async (_, item) => {
    const signer = { address: key.address, signBytes: vi.fn((bytes) => key.signBytes(bytes)) };
    const client = createClient([await startInterceptingNode(() => item), await startNode(chain)], {
      resendTimeoutMs: 50,
    });
    expect((await client.openSession(signer).submitOperation(transfer)).status).toBe("confirmed");
    expect(listExecutedOperations()).toEqual(["transfer"]);
    expect(signer.signBytes).toHaveBeenCalledOnce();
  });

  test("leaves a node that never answers", async () => {
    const silent = await startNode(chain, { subscribeConfirmations: () => new Promise(() => {}) });
    const client = createClient([silent, await startNode(chain)], { resendTimeoutMs: 50 });
    expect((await client.submitTransaction(await signTransfer())).status).toBe("confirmed");
  });
});

describe("a rate limit before a cancel", () => {
  const startLimitedNode = () =>
    startInterceptingNode(({ payload }) => (payload?.operation.op === "transfer" ? RATE_LIMITED : undefined));

  let advanceMonotonicClock;
  beforeEach(() => {
    advanceMonotonicClock = mockMonotonicClock(true);
  });

  const MEMPOOL_FULL = { error: buildRpcError("MempoolFull") };
  const withholdAnswer = () => new Promise(() => {});
  const listSendCounts = (nodes) => nodes.map((node) => node.countCalls("sendTransactions"));

  /** Waits for `expectedCounts` calls of `sendTransactions`, and checks that the next flushes add none. */
  async function expectSendCounts(nodes, expectedCounts) {
    await waitUntil(() => listSendCounts(nodes).every((count, index) => count >= expectedCounts[index]));
    await sleepFor(200);
    expect(listSendCounts(nodes)).toEqual(expectedCounts);
  }

  const startStandby = {
    silent: () =>
      startNode(chain, { subscribeConfirmations: withholdAnswer, sendTransactions: withholdAnswer }),
    dropping: () =>
      startNode(chain, { sendTransactions: ({ transactions }) => transactions.map(() => PENDING) }),
    stalled: () => startInterceptingNode(() => ({ error: buildRpcError("ChainStalled") })),
    refusing: () => startInterceptingNode(() => INVALID),
    limited: startLimitedNode,
    disconnecting: () => startNode(chain, { sendTransactions: (_, { socket }) => socket.close() }),
  };
  const FAULTY_STANDBYS = [
    ...Object.keys(startStandby).map((name) => [[name]]),
    [["refusing", "refusing"]],
    [["refusing", "silent"]],
    [["silent", "dropping"]],
  ];

  /** Advances the clock by 100 ms until each of `standbys` has a copy, which is at most once for each. */
  async function waitForCopies(standbys) {
    for (const [index, standby] of standbys.entries()) {
      if (index > 0 && standby.countCalls("sendTransactions") === 0) advanceMonotonicClock(100);
      await waitUntil(() => standby.countCalls("sendTransactions") > 0);
    }
  }

  test.each([[[]], ...FAULTY_STANDBYS])(
    "moves the session past the standbys %j to one with capacity",
    async (names) => {
      const standbys = [
        ...(await Promise.all(names.map((name) => startStandby[name]()))),
        await startNode(chain),
      ];
      const limited = await startLimitedNode();
      const client = createClient([limited, ...standbys]);
      // The clock is frozen below 400 ms, so no timeout causes the failover.
      const outcomes = await submitOperations(client, [transfer, cancel]);
      await waitForCopies(standbys);
      expect(await listStatuses(outcomes)).toEqual(["confirmed", "confirmed"]);
      expect(listExecutedOperations()).toEqual(["transfer", "cancel"]);
    },
  );

  test.each(["limited", "refusing"])(
    "uses a third endpoint that takes 450 ms, behind a %s one",
    async (name) => {
      const { promise: delay, resolve: endDelay } = createDeferred();
      const delayCall = (method) =>
        async function (...args) {
          await delay;
          return this[method](...args);
        };
      const methods = ["getBlock", "subscribeConfirmations", "sendTransactions"];
      const third = await startNode(chain, Object.fromEntries(methods.map((it) => [it, delayCall(it)])));
      const nodes = [await startLimitedNode(), await startStandby[name](), third];
      const client = createClient(nodes);
      const session = client.openSession(key);
      const outcomes = await submitOperations(client, [transfer, cancel], { session });
      await waitUntil(() => third.countCalls("sendTransactions") > 0);
      advanceMonotonicClock(450);
      await expectSendCounts(nodes, [2, 1, 1]);
      endDelay();
      expect(await listStatuses(outcomes)).toEqual(["confirmed", "confirmed"]);
      // The session stays there, and a payment without a cancel gets no copy.
      expect((await session.submitOperation(transfer)).status).toBe("confirmed");
      expect(listSendCounts(nodes).slice(0, 2)).toEqual([2, 1]);
    },
  );

  describe.each([150, 300, 390])("that ends after %i ms", (durationMs) => {
    test.each(FAULTY_STANDBYS)(
      "expires no payment and delays no cancel beside the standbys %j",
      async (names) => {
        const limited = await startLimitedNode();
        const standbys = await Promise.all(names.map((name) => startStandby[name]()));
        const client = createClient([limited, ...standbys]);
        const outcomes = await submitOperations(client, [transfer, cancel]);
        const startedAt = performance.now();
        await waitForCopies(standbys);
        // This answer follows any refusal of a resend, so the last pause has begun.
        await sleepFor(100).then(() => client.getStatus());
        limited.interceptTransaction = () => undefined;
        advanceMonotonicClock(startedAt + durationMs + 1 - performance.now());
        expect(await listStatuses(outcomes)).toEqual(["confirmed", "confirmed"]);
        expect(listSendCounts(standbys)).toEqual(standbys.map(() => 1));
      },
    );
  });

  test.each([
    ["limited", 401],
    ["refusing", 401],
    ["disconnecting", 401],
    ["silent", 1001],
    ["dropping", 1001],
  ])(
    "that lasts causes one copy to a %s standby, and the cancel passes after %i ms",
    async (name, waitMs) => {
      const nodes = [await startLimitedNode(), await startStandby[name]()];
      const outcomes = await submitOperations(createClient(nodes), [transfer, cancel]);
      await expectSendCounts(nodes, [1, 1]);
      advanceMonotonicClock(waitMs - 51);
      await expectSendCounts(nodes, [2, 1]);
      advanceMonotonicClock(51);
      expect(await listStatuses(outcomes)).toEqual(["expired", "confirmed"]);
    },
  );

  test("expires no later payment that the standby holds when the session moves there", async () => {
    const calls = [];
    const standby = await startNode(chain, {
      sendTransactions({ transactions }, context) {
        calls.push((start, end) =>
          this.sendTransactions({ transactions: transactions.slice(start, end) }, context),
        );
        return transactions.map(() => PENDING);
      },
    });
    const client = createClient([await startLimitedNode(), standby]);
    const outcomes = await submitOperations(client, [transfer, transfer, cancel]);
    await waitUntil(() => calls.length > 0);
    await sleepFor(200);
    advanceMonotonicClock(500);
    calls[0](0, 1);
    await waitUntil(() => calls.length > 1);
    calls.at(-1)();
    expect(await listStatuses(outcomes)).toEqual(["confirmed", "confirmed", "confirmed"]);
  });

  test("causes no resend loop if the standby accepts the copies and then disconnects", async () => {
    const sendTransactions = ({ transactions }, { socket }) => {
      setImmediate(() => socket.close());
      return transactions.map(() => PENDING);
    };
    const nodes = [await startLimitedNode(), await startNode(chain, { sendTransactions })];
    await submitOperations(createClient(nodes), [transfer, cancel]);
    await expectSendCounts(nodes, [1, 1]);
    advanceMonotonicClock(250);
    await expectSendCounts(nodes, [2, 1]);
  });

  test("omits no pause if all endpoints then refuse", async () => {
    const nodes = [await startLimitedNode(), await startInterceptingNode(() => MEMPOOL_FULL)];
    await submitOperations(createClient(nodes), [transfer, cancel]);
    await expectSendCounts(nodes, [1, 1]);
    nodes[0].interceptTransaction = () => MEMPOOL_FULL;
    advanceMonotonicClock(100);
    await expectSendCounts(nodes, [2, 2]);
  });

  test("omits no pause after a confirmation", async () => {
    const nodes = [await startLimitedNode(), await startNode(chain)];
    const client = createClient(nodes);
    const session = client.openSession(key);
    await Promise.all(await submitOperations(client, [transfer, cancel], { session }));
    for (const node of nodes) node.interceptTransaction = () => MEMPOOL_FULL;
    await submitOperations(client, [transfer], { session });
    await expectSendCounts(nodes, [2, 2]);
  });

  test("causes copies to at most three silent standbys", async () => {
    const nodes = [await startLimitedNode(), ...(await Promise.all([1, 2, 3, 4].map(startStandby.silent)))];
    await submitOperations(createClient(nodes), [transfer, cancel]);
    await waitForCopies(nodes.slice(1, 4));
    advanceMonotonicClock(150);
    await expectSendCounts(nodes.slice(1), [1, 1, 1, 0]);
  });

  test("causes no copy to a suspended endpoint", async () => {
    const getBlock = () => Promise.reject(buildRpcError("ChainStalled"));
    const nodes = [await startNode(chain, { getBlock }), await startLimitedNode()];
    const client = createClient(nodes);
    chain.commitBlock();
    await client.getBlock();
    nodes[0].overrides.getBlock = undefined;
    await submitOperations(client, [transfer, cancel]);
    advanceMonotonicClock(250);
    await expectSendCounts(nodes, [0, 1]);
  });
});

describe("the active endpoint", () => {
  /** Returns a node that accepts every transaction, and commits those so far at `commitPending`. */
  async function startBackloggedNode() {
    const calls = [];
    const node = await startNode(chain, {
      sendTransactions(params, context) {
        calls.push([params, context]);
        return params.transactions.map(() => PENDING);
      },
    });
    const commitPending = () => calls.splice(0).map((call) => node.sendTransactions(...call));
    return Object.assign(node, { commitPending });
  }

  test("loses no accepted payment to a standby that calls its copy invalid", async () => {
    const advanceMonotonicClock = mockMonotonicClock(true);
    const [active, faulty] = [await startBackloggedNode(), await startInterceptingNode(() => INVALID)];
    const client = createClient([active, faulty], { resendTimeoutMs: 1000 });
    const session = client.openSession(key);
    const outcomes = await submitOperations(client, [transfer], { session });
    await waitUntil(() => active.countCalls("sendTransactions") > 0);
    await client.getStatus();
    advanceMonotonicClock(1100);
    await waitUntil(() => faulty.countCalls("sendTransactions") > 0);
    outcomes.push(...(await submitOperations(client, [cancel], { session })));
    await waitUntil(() => active.countCalls("sendTransactions") > 1);
    advanceMonotonicClock(500);
    await sleepFor(200);
    expect(faulty.countCalls("sendTransactions")).toBe(1);
    active.commitPending();
    expect(await listStatuses(outcomes)).toEqual(["confirmed", "confirmed"]);
  });

  test("has only the oldest transaction of a backlog copied", async () => {
    const advanceMonotonicClock = mockMonotonicClock(true);
    const nodes = [await startBackloggedNode(), await startBackloggedNode()];
    const client = createClient(nodes, { resendTimeoutMs: 1000 });
    const session = client.openSession(key);
    await submitOperations(client, Array(50).fill(transfer), { session });
    await waitUntil(() => nodes[0].countCalls("sendTransactions") > 0);
    advanceMonotonicClock(1100);
    await waitUntil(() => nodes[1].countCalls("sendTransactions") > 0);
    await submitOperations(client, [transfer], { session });
    await sleepFor(200);
    expect(nodes[1].calls.flatMap(({ params }) => params.transactions ?? [])).toHaveLength(1);
  });

  test.each([4, 8])("is the honest one within the lifetime, behind %i that drop payments", async (count) => {
    const advanceMonotonicClock = mockMonotonicClock(true);
    const dropping = await Promise.all(Array.from({ length: count }, startBackloggedNode));
    const client = createClient([...dropping, await startNode(chain)], {
      resendTimeoutMs: 1000,
      maxBlockAgeMs: 1e6,
    });
    const outcomes = await submitOperations(client, Array(3).fill(transfer));
    for (let elapsedMs = 0; elapsedMs < 24_000 && listExecutedOperations().length === 0; elapsedMs += 500) {
      await sleepFor(100).then(() => client.getStatus());
      advanceMonotonicClock(500);
    }
    expect(listExecutedOperations()).not.toEqual([]);
    // The clock is frozen, so the others follow without a timeout.
    expect(await listStatuses(outcomes)).toEqual(Array(3).fill("confirmed"));
  });

  test("is left if it withholds the confirmations of what it executes", async () => {
    const advanceMonotonicClock = mockMonotonicClock(true);
    const withholding = await startNode(chain, {
      sendTransactions(params) {
        return this.sendTransactions(params, { sendNotification() {} });
      },
    });
    const client = createClient([withholding, await startNode(chain)], { resendTimeoutMs: 1000 });
    const outcomes = await submitOperations(client, Array(3).fill(transfer));
    await waitUntil(() => withholding.countCalls("sendTransactions") > 0);
    advanceMonotonicClock(1100);
    expect(await listStatuses(outcomes)).toEqual(Array(3).fill("confirmed"));
  });

  test("gets a payment that it has lost again, if no standby takes the copy", async () => {
    const advanceMonotonicClock = mockMonotonicClock(true);
    const nodes = [await startInterceptingNode(() => PENDING), await startInterceptingNode(() => INVALID)];
    const outcome = createClient(nodes, { resendTimeoutMs: 1000 }).openSession(key).submitOperation(transfer);
    await waitUntil(() => nodes[0].countCalls("sendTransactions") > 0);
    nodes[0].interceptTransaction = () => undefined;
    advanceMonotonicClock(1100);
    expect((await outcome).status).toBe("confirmed");
  });

  test("is left at once by every session when it says that it is behind", async () => {
    mockMonotonicClock(true);
    const behind = await startBackloggedNode();
    const client = createClient([behind, await startNode(chain)]);
    const accepted = client.openSession(key).submitOperation(transfer);
    await waitUntil(() => behind.countCalls("sendTransactions") > 0);
    behind.overrides.sendTransactions = () => [{ error: buildRpcError("NodeBehind") }];
    const refused = client.openSession(key).submitOperation(transfer);
    expect(await listStatuses([accepted, refused])).toEqual(["confirmed", "confirmed"]);
  });

  test("of a busy session is the preferred one again once that has recovered", async () => {
    const advanceMonotonicClock = mockMonotonicClock(true);
    const preferred = await startInterceptingNode(() => ({ error: buildRpcError("NodeBehind") }));
    const client = createClient([preferred, await startNode(chain)], { maxBlockAgeMs: 1e6 });
    const session = client.openSession(key);
    // The next transaction is signed before each confirmation, so the session is never idle.
    let next = await session.signOperation(transfer);
    for (let index = 0; index < 8; index++) {
      const transaction = next;
      next = await session.signOperation(transfer);
      await client.submitTransaction(transaction);
      preferred.interceptTransaction = () => undefined;
      advanceMonotonicClock(2000);
      await sleepFor(50).then(() => client.getStatus());
    }
    expect(preferred.countCalls("sendTransactions")).toBeGreaterThan(1);
  });
});

describe("refused", () => {
  test.each([INVALID, { error: buildRpcError("ChainStalled") }])(
    "names $error.data.name, and a resubmission executes",
    async (item) => {
      const node = await startInterceptingNode(() => item);
      const client = createClient([node]);
      const outcome = await client.openSession(key).submitOperation(transfer);
      expect(outcome).toMatchObject({ status: "refused", error: { kind: item.error.data.name } });
      node.interceptTransaction = () => undefined;
      expect((await client.submitTransaction(outcome.transaction)).status).toBe("confirmed");
    },
  );

  test("is not reported for a restored copy that joins the first submission", async () => {
    const node = await startInterceptingNode(() => INVALID);
    const client = createClient([node]);
    const transaction = await client.openSession(key).signOperation(transfer);
    const verifySignature = vi.spyOn(transaction, "verifySignature");
    const outcomes = [transaction, Transaction.fromBase64(transaction.toBase64())].map((item) =>
      client.submitTransaction(item),
    );
    await Promise.race([outcomes[1], waitUntil(() => verifySignature.mock.calls.length > 0)]);
    endWindows();
    expect((await outcomes[1]).status).toBe("expired");
  });

  test.each(["a lost response", "an unknown error kind", "an internal error", "a restart"])(
    "is not reported after %s",
    async (cause) => {
      const sendTransactions = (_, { socket }) => {
        if (cause === "a lost response") socket.terminate();
        const kind = cause === "an internal error" ? "InternalError" : "FutureError";
        return [cause === "a restart" ? INVALID : { error: buildRpcError(kind, "never") }];
      };
      const nodes = [
        await startNode(chain, { sendTransactions }),
        await startInterceptingNode(() => INVALID),
      ];
      const signed = await signTransfer();
      const transaction = cause === "a restart" ? Transaction.fromBytes(signed.toBytes()) : signed;
      // The search for an expiry begins with this check.
      const verifySignature = vi.spyOn(transaction, "verifySignature");
      const outcome = createClient(nodes).submitTransaction(transaction);
      await Promise.race([outcome, waitUntil(() => verifySignature.mock.calls.length > 0)]);
      endWindows();
      expect((await outcome).status).toBe("expired");
    },
  );
});

describe("expired", () => {
  test("needs a block after the window, whatever the local clock says", async () => {
    const node = await startNode(chain, { sendTransactions: () => [PENDING] });
    const client = createClient([node], { expiryTimeoutMs: 1 });
    const transaction = await signTransfer();
    advanceClock(30_000);
    expect((await client.submitTransaction(transaction)).status).toBe("unknown");
    chain.commitBlock();
    expect((await client.submitTransaction(transaction)).status).toBe("expired");
  });

  const alterIds = (alterList) => ({
    getBlock(params) {
      const block = this.getBlock(params);
      return { ...block, transactionIds: alterList(block.transactionIds) };
    },
  });
  test.each([
    ["omits the ID", alterIds(() => [])],
    ["changes the case of the ID", alterIds((ids) => ids.map((id) => id.toUpperCase()))],
    ["splits the ID", alterIds((ids) => ids.flatMap((id) => [id.slice(0, 2), id.slice(2)]))],
    ["answers with another block", { getBlock: () => ({ ...chain.tip.answer, transactionIds: [] }) }],
    [
      "starts the window late",
      { getHeightAtTime: () => ({ block: chain.blocks.at(-2).answer, nextBlock: chain.tip.answer }) },
    ],
    [
      "leaves a gap at the start of the window",
      { getHeightAtTime: () => ({ block: chain.blocks[0].answer, nextBlock: chain.tip.answer }) },
    ],
    ["denies the transaction", { getTransaction: () => ({ status: "expired" }) }],
  ])("is not reported for an executed transaction if a node %s", async (_, overrides) => {
    const transaction = await signTransfer();
    for (let index = 0; index < 40; index++) chain.commitBlock(index === 20 ? [transaction] : []);
    endWindows();
    const client = createClient([await startNode(chain, overrides), await startNode(chain)]);
    expect(await client.resolveTransaction(transaction)).toMatchObject({
      status: "confirmed",
      header: { height: 23 },
    });
  });

  test("is not reported if a block of the window is pruned", async () => {
    const [absent, executed] = [await signTransfer(), await signTransfer()];
    chain.commitBlock([executed]);
    endWindows();
    const node = await startNode(chain, {
      getBlock(params) {
        if (params.height === 2) throw buildRpcError("HistoryPruned", "otherNode");
        return this.getBlock(params);
      },
    });
    const client = createClient([node], { expiryTimeoutMs: 1 });
    expect(await client.resolveTransaction(absent)).toMatchObject({
      status: "unknown",
      error: { kind: "HistoryPruned" },
    });
    expect((await client.resolveTransaction(executed)).status).toBe("confirmed");
  });

  test("is not reported for damaged bytes", async () => {
    const bytes = (await signTransfer()).toBytes();
    bytes[70] ^= 1;
    endWindows();
    const outcome = await createClient([await startNode(chain)]).submitTransaction(
      Transaction.fromBytes(bytes),
    );
    expect(outcome).toMatchObject({ status: "unknown", error: { name: "VerificationError" } });
  });

  test("is not reported if retired keys certify the window without the transaction", async () => {
    const transaction = await signTransfer();
    const forged = chain.createFork();
    forged.commitBlock();
    chain.commitBlock([transaction]);
    endWindows();
    chain.commitChange(4);
    const faulty = await startNode(chain, {
      getBlock(params) {
        return params.height === 3 ? { ...forged.tip.answer, transactionIds: [] } : this.getBlock(params);
      },
    });
    expect(
      (await createClient([faulty, await startNode(chain)]).resolveTransaction(transaction)).status,
    ).toBe("confirmed");
  });
});

describe("a session", () => {
  test("executes in signing order through rate limits and lost connections", async () => {
    let transactionCount = 0;
    const node = await startInterceptingNode(
      () => (++transactionCount % 70 === 0 ? RATE_LIMITED : undefined),
      {
        sendTransactions(params, context) {
          if (this.countCalls("sendTransactions") === 1) context.socket.terminate();
          return this.sendTransactions(params, context);
        },
      },
    );
    const client = createClient([node]);
    const session = client.openSession(key);
    const transactions = await Promise.all(
      Array.from({ length: 200 }, () => session.signOperation(transfer)),
    );
    const statuses = await listStatuses(
      transactions.toReversed().map((transaction) => client.submitTransaction(transaction)),
    );
    expect(new Set(statuses)).toEqual(new Set(["confirmed"]));
    expect(chain.listTransactions()).toEqual(transactions);
  });

  test("skips a refused transaction, and the skip names the retained predecessor", async () => {
    const client = createClient([
      await startInterceptingNode(({ payload }) => (payload?.operation.op === "burn" ? INVALID : undefined), {
        // The first transaction stays unconfirmed until the skip has arrived.
        sendTransactions(params, context) {
          const results = this.sendTransactions(params, { sendNotification() {} });
          if (listExecutedOperations().includes("skip")) {
            for (const { id } of chain.listTransactions())
              context.sendNotification(chain.proveTransaction(id), "confirmations");
          }
          return results.map((item) => (item.error ? item : PENDING));
        },
      }),
    ]);
    const session = client.openSession(key);
    const transactions = await Promise.all(
      [place, { op: "burn", asset: 0, amount: 1n }, transfer].map((operation) =>
        session.signOperation(operation),
      ),
    );
    expect(
      await listStatuses(transactions.map((transaction) => client.submitTransaction(transaction))),
    ).toEqual(["confirmed", "refused", "confirmed"]);
    expect(listExecutedOperations()).toEqual(["place", "skip", "transfer"]);
    expect(chain.listTransactions()[1]).toMatchObject({
      validFrom: transactions[1].validFrom,
      after: transactions[0].validFrom,
    });
  });

  test("lets a cancel pass an order that no node accepts, and proves its expiry before its window ends", async () => {
    const node = await startInterceptingNode(({ payload }) =>
      payload?.operation.op === "place" ? RATE_LIMITED : undefined,
    );
    const client = createClient([node]);
    const session = client.openSession(key);
    const transactions = [await session.signOperation(place), await session.signOperation(cancel)];
    expect(
      await listStatuses(transactions.map((transaction) => client.submitTransaction(transaction))),
    ).toEqual(["expired", "confirmed"]);
    expect(listExecutedOperations()).toEqual(["skip", "cancel"]);
  });

  test("does not expire an abandoned order that has executed", async () => {
    const node = await startNode(chain, {
      sendTransactions(params, { sendNotification }) {
        const results = this.sendTransactions(params, {
          sendNotification: (batch, id) =>
            batch.transactions[0].id !== transactions[0].id && sendNotification(batch, id),
        });
        return params.transactions[0] === transactions[0].toBase64()
          ? results.map(() => RATE_LIMITED)
          : results;
      },
    });
    node.interceptTransaction = () =>
      Transaction.fromBase64(node.calls.at(-1).params.transactions[0]).isSkip ? undefined : RATE_LIMITED;
    const client = createClient([node]);
    const session = client.openSession(key);
    const transactions = [await session.signOperation(place), await session.signOperation(cancel)];
    chain.commitBlock([transactions[0]]);
    expect(
      await listStatuses(transactions.map((transaction) => client.submitTransaction(transaction))),
    ).toEqual(["confirmed", "confirmed"]);
    expect(listExecutedOperations()).toEqual(["place", "cancel"]);
  });

  test("resends a refused cancel while an earlier order can execute", async () => {
    const node = await startNode(chain, {
      sendTransactions(params, context) {
        return this.countCalls("sendTransactions") < 5
          ? [PENDING, INVALID]
          : this.sendTransactions(params, context);
      },
    });
    const client = createClient([node]);
    const session = client.openSession(key);
    const transactions = [await session.signOperation(place), await session.signOperation(cancel)];
    const outcomes = transactions.map((transaction) => client.submitTransaction(transaction));
    expect((await outcomes[1]).status).toBe("confirmed");
  });

  test.each([place, cancel])(
    "lets a cancel pass an accepted $op and cancel that become invalid",
    async (operation) => {
      const node = await startNode(chain, {
        sendTransactions(params, context) {
          if (this.countCalls("sendTransactions") === 1) return params.transactions.map(() => PENDING);
          const invalid = transactions.slice(0, 2).map((transaction) => transaction.toBase64());
          return params.transactions.some((item) => invalid.includes(item))
            ? params.transactions.map((item) => (invalid.includes(item) ? INVALID : PREDECESSOR_MISSING))
            : this.sendTransactions(params, context);
        },
      });
      const client = createClient([node], { resendTimeoutMs: 50 });
      const session = client.openSession(key);
      const transactions = await Promise.all(
        [operation, cancel, cancel].map((item) => session.signOperation(item)),
      );
      expect(
        await listStatuses(transactions.map((transaction) => client.submitTransaction(transaction))),
      ).toEqual(["expired", "expired", "confirmed"]);
      expect(listExecutedOperations()).toEqual(["skip", "cancel"]);
    },
  );

  test.each([transfer, cancel])(
    "lets a $op pass a transaction that is never submitted",
    async (operation) => {
      const session = createClient([await startNode(chain)]).openSession(key);
      await session.signOperation(place);
      expect((await session.submitOperation(operation)).status).toBe("confirmed");
      expect(listExecutedOperations()).toEqual(["skip", operation.op]);
    },
  );

  test("continues after a failure of its signer", async () => {
    const signBytes = vi.fn((bytes) => key.signBytes(bytes)).mockRejectedValueOnce(new Error("declined"));
    const session = createClient([await startNode(chain)]).openSession({ address: key.address, signBytes });
    const [declined, paid] = [session.submitOperation(place), session.submitOperation(transfer)];
    await expect(declined).rejects.toThrow("declined");
    expect((await paid).status).toBe("confirmed");
  });

  test("signs a skip again after a failure of its signer", async () => {
    const signBytes = vi.fn((bytes) => key.signBytes(bytes));
    const client = createClient([await startNode(chain)]);
    const session = client.openSession({ address: key.address, signBytes });
    await session.signOperation(place);
    const transaction = await session.signOperation(cancel);
    signBytes.mockRejectedValueOnce(new Error("signer timeout"));
    expect((await client.submitTransaction(transaction)).status).toBe("confirmed");
    expect(listExecutedOperations()).toEqual(["skip", "cancel"]);
  });

  test("passes accepted transactions that cannot pay before the resend timeout", async () => {
    const node = await startInterceptingNode(({ id }) => (id === transactions[0].id ? INVALID : undefined), {
      sendTransactions(params, context) {
        if (this.countCalls("sendTransactions") > 1) return this.sendTransactions(params, context);
        return params.transactions.map(() => PENDING);
      },
    });
    const client = createClient([node]);
    const session = client.openSession(key);
    const transactions = [await session.signOperation(cancel), await session.signOperation(cancel)];
    const outcomes = transactions.map((transaction) => client.submitTransaction(transaction));
    expect(await listStatuses(outcomes)).toEqual(["expired", "confirmed"]);
  });

  test("resumes from stored bytes in another client", async () => {
    const node = await startNode(chain);
    const session = createClient([node]).openSession(key);
    const transactions = [await session.signOperation(place), await session.signOperation(transfer)];
    chain.commitBlock([transactions[0]]);
    const client = createClient([node]);
    const outcomes = transactions.map((transaction) =>
      client.submitTransaction(Transaction.fromBase64(transaction.toBase64())),
    );
    expect(await listStatuses(outcomes)).toEqual(["confirmed", "confirmed"]);
    expect(chain.listTransactions()).toEqual(transactions);
  });
});

test("an unknown reason or receipt format is still confirmed", async () => {
  const transactions = [await signTransfer(), await signTransfer()];
  chain.commitBlock([transactions[0]], { receipt: Buffer.from([1, 200, 0, 0]) });
  chain.commitBlock([transactions[1]], { receipt: Buffer.from([99]) });
  const client = createClient([await startNode(chain)]);
  const [failed, undecodable] = await Promise.all(
    transactions.map((transaction) => client.submitTransaction(transaction)),
  );
  expect([failed.failureReason, undecodable.status]).toEqual(["reason_200", "confirmed"]);
  expect(() => undecodable.failureReason).toThrow();
});

test("closing the client makes pending and later outcomes unknown", async () => {
  const node = await startInterceptingNode(() => PENDING);
  const client = createClient([node]);
  const outcome = client.submitTransaction(await signTransfer());
  await waitUntil(() => node.countCalls("sendTransactions") > 0);
  client.close();
  const expected = { status: "unknown", error: expect.any(ClientClosedError) };
  expect(await outcome).toMatchObject(expected);
  expect(await client.submitTransaction(await signTransfer())).toMatchObject(expected);
});

test.each(["submitTransaction", "resolveTransaction"])(
  "%s throws for a copy of a transaction",
  async (name) => {
    const [client, transaction] = [createClient([await startNode(chain)]), await signTransfer()];
    for (const argument of [structuredClone(transaction), transaction.toBase64(), undefined])
      expect(() => client[name](argument)).toThrow(/^transaction must be a Transaction/);
  },
);

test("an expiry asks the next node for the ID lists before those of a slow node time out", async () => {
  const transaction = await signTransfer();
  endWindows();
  const [slow, honest] = [await startNode(chain), await startNode(chain)];
  let slowSocket, wasSlowCallOpen;
  slow.overrides.getBlock = (params, { socket }) => {
    slowSocket = socket;
    return params.detail ? new Promise(() => {}) : slow.getBlock(params);
  };
  honest.overrides.getBlock = (params) => {
    if (params.detail) wasSlowCallOpen ??= slowSocket.readyState === slowSocket.OPEN;
    return honest.getBlock(params);
  };
  const outcome = await createClient([slow, honest], { requestTimeoutMs: 2000 }).resolveTransaction(
    transaction,
  );
  expect([outcome.status, wasSlowCallOpen]).toEqual(["expired", true]);
});

test("a lookup gets a receipt whose transfer exceeds the request timeout", async () => {
  const transaction = await signTransfer();
  chain.commitBlock([transaction]);
  const node = await startNode(chain, {
    getTransaction: (params) => sleepFor(1200).then(() => node.getTransaction(params)),
  });
  const confirmation = await createClient([node], {
    requestTimeoutMs: 1000,
    connectTimeoutMs: 100,
  }).getConfirmation(transaction.id);
  expect(confirmation.transactionId).toBe(transaction.id);
});
