/** No proof covers an absence or a future height, so one node's word about them must decide nothing. */

import { beforeEach, describe, expect, test, vi } from "vitest";
import { SigningKey } from "../../dist/index.js";
import { advanceClock, freezeClock, mockMonotonicClock } from "../support/clock.js";
import { buildTransfer, collectItems } from "../support/helpers.js";
import { MockChain } from "../support/mock-chain.js";
import { buildRpcError, createClient, startNode } from "../support/mock-node.js";

const key = await SigningKey.deriveTestAccount(1);

let chain;
beforeEach(() => {
  freezeClock();
  chain = new MockChain();
});

describe("a lookup", () => {
  const startDenyingNode = () => startNode(chain, { getTransaction: () => ({ status: "unknown" }) });
  const commitTransfer = async (client) => {
    const transaction = await client.openSession(key).signOperation(buildTransfer(key));
    chain.commitBlock([transaction]);
    return transaction.id;
  };

  test("passes any number of nodes that deny the transaction", async () => {
    const denying = await Promise.all([1, 2, 3, 4, 5].map(startDenyingNode));
    const client = createClient([...denying, await startNode(chain)]);
    const id = await commitTransfer(client);
    expect((await client.getConfirmation(id))?.transactionId).toBe(id);
    expect(await client.getConfirmation(chain.chainId)).toBeUndefined();
  });

  test("waits for a large receipt although another node denies it", async () => {
    const slow = await startNode(chain, {
      getTransaction: (params) =>
        slow.countCalls("getTransaction") > 1 ? slow.getTransaction(params) : new Promise(() => {}),
    });
    const client = createClient([slow, await startDenyingNode()], { requestTimeoutMs: 1000 });
    const id = await commitTransfer(client);
    expect((await client.getConfirmation(id))?.transactionId).toBe(id);
  });

  test("awaits the timeouts of a silent node once, and waits for it again after an answer", async () => {
    let [isSilent, recoverNode] = [true];
    const recovery = new Promise((resolve) => {
      recoverNode = resolve;
    });
    const node = await startNode(chain, {
      async getTransaction(params, { socket }) {
        // This shortens the bulk timeout of the repeated call.
        if (node.countCalls("getTransaction") % 2 === 0 && isSilent) socket.terminate();
        await recovery;
        await new Promise((resolve) => setTimeout(resolve, 400));
        return node.getTransaction(params);
      },
    });
    const client = createClient([await startDenyingNode(), node], { requestTimeoutMs: 1000 });
    const id = await commitTransfer(client);
    expect(await client.getConfirmation(id)).toBeUndefined();
    expect(await client.getConfirmation(id)).toBeUndefined();
    expect(node.countCalls("getTransaction")).toBeLessThanOrEqual(3);
    isSilent = false;
    recoverNode();
    await expect.poll(() => client.getConfirmation(id), { timeout: 20_000 }).toBeDefined();
  }, 30_000);

  test("in a stall gives no bulk timeout to a node that answers nothing", async () => {
    const closeSocket = (_, { socket }) => socket.terminate();
    const silent = await startNode(chain, { getBlock: closeSocket, getTransaction: closeSocket });
    const stalled = await startNode(chain, {
      getTransaction: () => Promise.reject(buildRpcError("ChainStalled")),
    });
    await expect(createClient([stalled, silent]).getConfirmation(chain.chainId)).rejects.toThrow(
      "ChainStalled",
    );
    expect(silent.countCalls("getTransaction")).toBe(1);
  });

  test("of an absent transaction does not fail for another node's error", async () => {
    const failing = await startNode(chain, { getTransaction: () => null });
    const client = createClient([await startNode(chain), failing]);
    expect(await client.getConfirmation(chain.chainId)).toBeUndefined();
  });
});

test.each([
  ["a history", (client) => collectItems(client.getAccountHistory(key.address, { toHeight: 1000 }))],
  ["a block", (client) => client.getBlock(1000)],
])("%s of a future height suspends no endpoint", async (_, read) => {
  const refuseCall = () => Promise.reject(buildRpcError("NodeBehind"));
  const preferred = await startNode(chain, { getAccountHistory: refuseCall });
  const refuseOtherwise = () => Promise.reject(buildRpcError("RateLimited"));
  const other = await startNode(chain, { getAccountHistory: refuseOtherwise, getBlock: refuseOtherwise });
  const client = createClient([preferred, other]);
  await expect(read(client)).rejects.toThrow();
  await client.getBalance(key.address);
  expect(preferred.countCalls("getAccount")).toBe(1);
});

describe("a read by height", () => {
  test("leaves an endpoint that lacks a block which the next one proves", async () => {
    mockMonotonicClock(true);
    const stuck = await startNode(chain.createFork());
    const client = createClient([stuck, await startNode(chain)]);
    await client.getTransactionIds(chain.commitBlock().height);
    await vi.waitFor(() => expect(stuck.countCalls("getBlock")).toBe(2), 30_000);
    // The answer to this call follows that to the probe.
    await client.getTransactionIds(1);
    const callCount = stuck.countCalls("getBlock");
    for (let index = 0; index < 5; index++) await client.getTransactionIds(chain.commitBlock().height);
    expect(stuck.countCalls("getBlock")).toBe(callCount);
  });

  test("keeps an endpoint whose refusal has preceded the commit of the block", async () => {
    mockMonotonicClock(true);
    const height = chain.tip.height + 1;
    const preferred = await startNode(chain, {
      getBlock(params) {
        if (chain.tip.height >= height) return this.getBlock(params);
        chain.commitBlock();
        throw buildRpcError("NodeBehind");
      },
    });
    const second = await startNode(chain);
    const client = createClient([preferred, second]);
    for (let index = 0; index < 5; index++) await client.getTransactionIds(height);
    expect(second.countCalls("getBlock")).toBe(1);
  });

  test("keeps an endpoint that advances, although the local clock is 2 s ahead", async () => {
    mockMonotonicClock(true);
    const getBlock = function (params) {
      if (params.minHeight === chain.tip.height + 1) {
        advanceClock(-2000);
        chain.commitBlock();
        advanceClock(2000);
      }
      return this.getBlock(params);
    };
    const preferred = await startNode(chain, { getBlock });
    const second = await startNode(chain, { getBlock: () => Promise.reject(buildRpcError("RateLimited")) });
    const client = createClient([preferred, second]);
    advanceClock(2000);
    await expect(client.getTransactionIds(1000)).rejects.toThrow("NodeBehind");
    await client.getBalances(key.address);
    expect([preferred, second].map((node) => node.countCalls("getAccount"))).toEqual([1, 0]);
  });

  test.each([
    [1500, 2],
    [0, 1],
  ])("at a backend whose latest block is %i ms old uses %i connections", async (ageMs, connectionCount) => {
    const advanceMonotonicClock = mockMonotonicClock();
    const [stuck, sockets] = [await startNode(chain.createFork()), new Set()];
    const balancer = await startNode(chain, {
      getBlock(params, { socket }) {
        if (!sockets.has(socket)) advanceMonotonicClock(2000);
        return (sockets.add(socket).size === 1 ? stuck : this).getBlock(params);
      },
    });
    advanceClock(ageMs);
    const { height } = chain.commitBlock();
    const read = createClient([balancer]).getTransactionIds(height);
    if (connectionCount === 1) await expect(read).rejects.toThrow("NodeBehind");
    else expect((await read).header.height).toBe(height);
    expect(sockets.size).toBe(connectionCount);
  });
});

describe("getValidators", () => {
  test("has the next set although the first node ends at the change, and withholds its proof", async () => {
    chain.commitChange(1);
    const truncated = Object.assign(chain.createFork(), {
      blocks: chain.blocks.slice(0, -1),
      changeProofs: [],
    });
    const client = createClient([await startNode(truncated), await startNode(chain)]);
    expect((await client.getValidators()).epoch).toBe(1);
  });

  test("waits for no silent node while the chain advances", async () => {
    const node = await startNode(chain, { getBlock: () => chain.commitBlock().answer });
    const waitForever = () => new Promise(() => {});
    const silent = await startNode(chain, { getBlock: waitForever, getValidatorChanges: waitForever });
    expect((await createClient([node, silent]).getValidators()).epoch).toBe(0);
  });

  test("has a header that precedes no change of its set", async () => {
    const node = await startNode(chain, {
      getValidatorChanges(params) {
        if (chain.changeProofs.length === 0) chain.commitChange(1);
        return this.getValidatorChanges(params);
      },
    });
    const { header, firstHeight } = await createClient([node]).getValidators();
    expect(header.height + 1).toBeGreaterThanOrEqual(firstHeight);
  });
});
