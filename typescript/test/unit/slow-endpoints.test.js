/** A node that answers each call just within its timeout holds no loop of many calls. */

import { setTimeout as sleepFor } from "node:timers/promises";
import { beforeEach, expect, onTestFinished, test, vi } from "vitest";
import { SigningKey } from "../../dist/index.js";
import { advanceClock, freezeClock, mockMonotonicClock } from "../support/clock.js";
import { buildTransfer, waitUntil } from "../support/helpers.js";
import { MockChain } from "../support/mock-chain.js";
import { buildRpcError, createClient, startNode } from "../support/mock-node.js";

const key = await SigningKey.deriveTestAccount(1);
/** 90% of the `requestTimeoutMs` of `createClient`. */
const ANSWER_DELAY_MS = 900_000;
const OPTIONS = { expiryTimeoutMs: 86_400_000, maxBlockAgeMs: 1e6 };

let chain;
beforeEach(() => {
  freezeClock();
  chain = new MockChain();
});

/** Only the monotonic clock shows the delay of `method`, which its concurrent calls share. */
async function startSlowNode(method, concurrentCallCount = 1, onCall = () => {}) {
  const advanceMonotonicClock = mockMonotonicClock();
  const node = await startNode(chain, {
    async [method](params) {
      advanceMonotonicClock(ANSWER_DELAY_MS / concurrentCallCount);
      await onCall(node.countCalls(method));
      return this[method](params);
    },
  });
  return node;
}

async function signTransfers(client, count) {
  const session = client.openSession(key);
  return Promise.all(Array.from({ length: count }, () => session.signOperation(buildTransfer(key))));
}

function endWindows() {
  advanceClock(60_000);
  chain.commitBlock();
}

async function resolveStatuses(client, transactions) {
  const outcomes = await Promise.all(transactions.map((item) => client.resolveTransaction(item)));
  return [...new Set(outcomes.map(({ status }) => status))];
}

test("the lookups of executed transactions leave a slow node", async () => {
  const [slow, honest] = [await startSlowNode("getTransaction", 16), await startNode(chain)];
  const client = createClient([slow, honest], OPTIONS);
  const transactions = await signTransfers(client, 160);
  chain.commitBlock(transactions);
  endWindows();
  expect(await resolveStatuses(client, transactions)).toEqual(["confirmed"]);
  // A turn ends after the delays of 36 calls, and a step has up to 16.
  expect(slow.countCalls("getTransaction")).toBeLessThanOrEqual(52);
});

test("the block proofs of retired blocks leave a slow node", async () => {
  for (let index = 0; index < 128 * 5; index++) chain.commitBlock();
  chain.commitChange(4);
  const slow = await startSlowNode("getBlockProof");
  const client = createClient([slow, await startNode(chain)], OPTIONS);
  await client.getBlock();
  for (let index = 0; index < 5; index++) await client.getBlock(1 + 128 * index);
  expect(slow.countCalls("getBlockProof")).toBe(3);
});

test.each(["its epoch", "the next epoch"])(
  "another node is asked for change proofs if a slow one serves one at a time, and claims %s",
  async (claim) => {
    for (let index = 0; index < 30; index++) chain.commitChange(1);
    // The fourth answer waits until the honest node has supplied every proof.
    const waitForProofs = async (callCount) => {
      for (let index = 0; callCount === 4 && index < 500 && client.highestHeight < 61; index++)
        await sleepFor(20);
    };
    const slow = await startSlowNode("getValidatorChanges", 1, waitForProofs);
    slow.getValidatorChanges = ({ fromEpoch }) => ({
      epoch: claim === "its epoch" ? 30 : fromEpoch + 1,
      proofs: chain.changeProofs.slice(fromEpoch, fromEpoch + 1),
    });
    const client = createClient([slow, await startNode(chain)], OPTIONS);
    expect((await client.getBlock()).height).toBe(chain.tip.height);
    expect(slow.countCalls("getValidatorChanges")).toBeLessThanOrEqual(5);
  },
);

/** Returns a node that admits `quota` ID lists and lookups, and gets the next quota once it has refused three times 16. */
function startRateLimitedNode(quota) {
  let callCount = 0;
  const admitCall = () => {
    if (callCount++ % (quota + 48) >= quota) throw buildRpcError("RateLimited");
  };
  return startNode(chain, {
    getBlock(params) {
      if (params.detail) admitCall();
      return this.getBlock(params);
    },
    getTransaction(params) {
      admitCall();
      return this.getTransaction(params);
    },
  });
}

test("an expiry scan keeps its ID lists under a rate limit that admits fewer than it requests at once", async () => {
  const node = await startRateLimitedNode(12);
  const client = createClient([node], OPTIONS);
  const transactions = await signTransfers(client, 16);
  for (let index = 0; index < 20; index++) chain.commitBlock();
  endWindows();
  const statuses = resolveStatuses(client, transactions);
  let isSettled = false;
  void statuses.then(() => {
    isSettled = true;
  });
  await waitUntil(() => isSettled || node.calls.length > 400);
  expect(node.calls.length).toBeLessThanOrEqual(400);
  expect(await statuses).toEqual(["expired"]);
});

test("an outcome is unknown after expiryTimeoutMs, although the scan still waits for a call", async () => {
  const advanceMonotonicClock = mockMonotonicClock();
  const node = await startNode(chain, { getHeightAtTime: () => new Promise(() => {}) });
  const timer = setInterval(() => advanceMonotonicClock(ANSWER_DELAY_MS / 10), 50);
  onTestFinished(() => clearInterval(timer));
  const client = createClient([node]);
  const transactions = await signTransfers(client, 1);
  endWindows();
  expect(await resolveStatuses(client, transactions)).toEqual(["unknown"]);
});

test("a change during a slow scan does not end the search that waits for that scan", async () => {
  const advanceMonotonicClock = mockMonotonicClock();
  const node = await startNode(chain, {
    async getBlock(params) {
      if (params.detail && chain.changeProofs.length === 0) {
        chain.commitChange(1);
        await client.getBlock();
      }
      return this.getBlock(params);
    },
    getHeightAtTime(params) {
      // The first scan exceeds expiryTimeoutMs, but not requestTimeoutMs.
      if (this.countCalls("getHeightAtTime") === 1) advanceMonotonicClock(ANSWER_DELAY_MS);
      return this.getHeightAtTime(params);
    },
  });
  const client = createClient([node], { ...OPTIONS, expiryTimeoutMs: ANSWER_DELAY_MS / 2 });
  // The windows start 31 s apart, so they have separate scans.
  const transactions = [];
  for (const offsetMs of [0, 31_000]) {
    const validFrom = (Date.now() + 10_000 + offsetMs) * 1000;
    transactions.push(await client.openSession(key).signOperation(buildTransfer(key), { validFrom }));
    vi.spyOn(transactions.at(-1), "verifySignature").mockResolvedValue(true);
  }
  const statuses = resolveStatuses(client, transactions);
  // Both searches exist before either is due.
  await sleepFor(0);
  advanceClock(60_000);
  endWindows();
  expect(await statuses).toEqual(["expired"]);
});
