/** Reads, streams and validator set changes, with nodes that lie or lag. */

import { beforeEach, describe, expect, onTestFinished, test, vi } from "vitest";
import {
  ClientClosedError,
  ConflictingCertificatesError,
  encodeAddress,
  SigningKey,
  UnprovableBlockError,
  VerificationError,
} from "../../dist/index.js";
import { resolveOptions } from "../../dist/options.js";
import { Reader } from "../../dist/reader.js";
import { iterateBook } from "../../dist/streams/book.js";
import { advanceClock, freezeClock, mockMonotonicClock } from "../support/clock.js";
import { collectItems, collectUpdates, waitUntil } from "../support/helpers.js";
import { EMPTY_TOPIC, generateValidator, MockChain } from "../support/mock-chain.js";
import { buildRpcError, createClient, startNode } from "../support/mock-node.js";

const { address } = await SigningKey.deriveTestAccount(1);

let chain;
beforeEach(() => {
  freezeClock();
  chain = new MockChain();
});

test.each(["", "\n", null])("a ca of %j does not select the default authorities", async (ca) => {
  const node = await startNode(chain);
  expect(() => createClient([node], { ca })).toThrow("ca must have at least one PEM certificate");
});

describe("a read", () => {
  test("on a replaced connection throws when the client closes", async () => {
    const advanceMonotonicClock = mockMonotonicClock();
    const node = await startNode(chain, {
      getAccount: () => new Promise(() => {}),
      getStatus: () => (node.countCalls("getStatus") > 1 ? {} : Promise.reject(buildRpcError("NodeBehind"))),
    });
    const client = createClient([node]);
    const reading = client.getBalance(address);
    advanceMonotonicClock(2000);
    await client.getStatus();
    client.close();
    await expect(reading).rejects.toThrow(ClientClosedError);
  });

  test("of the height at a past time waits for a node that lags, but not at a future time", async () => {
    const time = chain.tip.time + 2_000_000;
    const node = await startNode(chain, {
      getBlock() {
        if (node.countCalls("getBlock") === 4)
          for (const it of [time - 1, time + 1]) chain.commitBlock([], { time: it });
        return chain.tip.answer;
      },
    });
    const client = createClient([node]);
    expect((await client.getHeightAtTime(time)).value).toBe(2);
    advanceClock(2001);
    expect((await client.getHeightAtTime(time)).value).toBe(3);
  });

  test("is never below a height that the client has verified", async () => {
    const lagging = await startNode(chain.createFork());
    chain.commitBlock();
    const node = await startNode(chain, { getAccount: () => lagging.getAccount() });
    const client = createClient([node]);
    await client.getBlock();
    await expect(client.getBalance(address)).rejects.toThrow("below the minimum height 3");

    const restarted = createClient([lagging, await startNode(chain)]);
    restarted.raiseHighestHeight(client.highestHeight);
    expect((await restarted.getBalance(address)).header.height).toBe(3);
  });

  test("of a new client passes any number of outdated nodes, and succeeds in a stall", async () => {
    const outdated = await Promise.all([1, 2, 3, 4, 5].map(() => startNode(chain.createFork())));
    advanceClock(60_000);
    chain.commitBlock();
    expect(
      (await createClient([...outdated, await startNode(chain)]).getBalance(address)).header.height,
    ).toBe(3);
    const stalled = createClient(outdated);
    expect(stalled.isOutdated((await stalled.getBalance(address)).header)).toBe(true);
  });

  test.each([
    ["null", () => null],
    ["a false height", () => ({ ...chain.proveState(), height: 1000 })],
    ["text that is not JSON", (_, { socket }) => socket.send("<html>")],
    ["an unknown error", () => Promise.reject(buildRpcError("FutureError", "otherNode"))],
  ])("fails over after %s", async (_, getAccount) => {
    const faulty = await startNode(chain, { getAccount });
    await expect(createClient([faulty]).getBalance(address)).rejects.toThrow(faulty.endpoint);
    const client = createClient([faulty, await startNode(chain)]);
    expect((await client.getBalance(address)).value.free).toBe(0n);
    expect(client.highestHeight).toBe(2);
  });

  test("times out", async () => {
    const silent = await startNode(chain, { getAccount: () => new Promise(() => {}) });
    await expect(
      createClient([silent], { requestTimeoutMs: 20, connectTimeoutMs: 20 }).getBalance(address),
    ).rejects.toThrow("timed out");
  });

  test("returns to the preferred node once that has recovered", async () => {
    const preferred = await startNode(chain, { getAccount: () => null });
    const client = createClient([preferred, await startNode(chain)]);
    await client.getBalance(address);
    preferred.overrides = {};
    await waitUntil(async () => (await client.getBalance(address)) && preferred.countCalls("getAccount") > 1);
    expect(preferred.calls.slice(0, 2).map(({ method }) => method)).toEqual(["getAccount", "getBlock"]);
  });

  test("reports a fork", async () => {
    const fork = chain.createFork();
    fork.commitBlock([{ id: chain.chainId }]);
    chain.commitBlock();
    const client = createClient([
      await startNode(chain, { getAccount: () => fork.proveState() }),
      await startNode(chain),
    ]);
    await client.getBlock();
    await expect(client.getBalance(address)).rejects.toThrow(ConflictingCertificatesError);
  });
});

describe.each(["getAccountHistory", "getOrderHistory"])("%s", (method) => {
  const startHistoryNode = (nodeChain) =>
    startNode(nodeChain, { [method]: () => ({ heads: nodeChain.proveState(), batches: [] }) });

  test("takes no answer from below toHeight", async () => {
    const lagging = await startHistoryNode(chain.createFork());
    const toHeight = chain.commitBlock().height;
    await expect(collectItems(createClient([lagging])[method](address, { toHeight }))).rejects.toThrow(
      `below the minimum height ${toHeight}`,
    );
    const history = createClient([lagging, await startHistoryNode(chain)])[method](address, { toHeight });
    await collectItems(history);
    expect(history.header.height).toBe(toHeight);
  });

  test("has the header that shows it to be outdated", async () => {
    const client = createClient([await startHistoryNode(chain)]);
    advanceClock(60_000);
    const history = client[method](address);
    expect(await collectItems(history)).toEqual([]);
    expect(client.isOutdated(history.header)).toBe(true);
  });
});

describe("a change of the validator set", () => {
  test("is followed over several pages, by concurrent reads", async () => {
    for (let index = 0; index < 5; index++) chain.commitChange(1);
    const client = createClient([await startNode(chain)]);
    const headers = await Promise.all(chain.blocks.toReversed().map(({ height }) => client.getBlock(height)));
    expect(headers.map(({ blockId }) => blockId).reverse()).toEqual(
      chain.blocks.map(({ blockId }) => blockId.toString("hex")),
    );
    expect(await client.getValidators()).toMatchObject({
      epoch: 5,
      validators: chain.validators.map(({ name }) => ({ name })),
    });
  });

  test("is rejected if its proof is altered at any byte", async () => {
    chain.commitChange(1);
    const proof = Buffer.from(chain.changeProofs[0], "base64");
    const client = createClient([await startNode(chain)]);
    for (let offset = 0; offset < proof.length; offset++) {
      chain.changeProofs[0] = Buffer.from(proof.with(offset, proof[offset] ^ 1)).toString("base64");
      await expect(client.getBlock()).rejects.toThrow(VerificationError);
    }
    expect(client.highestHeight).toBe(0);
  });

  test.each([
    ["a later height", 1, 4],
    ["another last block", 1, 3],
    ["a block of their own epoch once they are retired", 4, 2],
  ])("keeps the old keys from certifying %s", async (_, replacedCount, forgedCount) => {
    const forged = chain.createFork();
    for (let index = 0; index < forgedCount; index++) forged.commitBlock([{ id: chain.chainId }]);
    chain.commitBlock();
    chain.commitBlock();
    chain.commitChange(replacedCount);
    const node = await startNode(chain);
    const client = createClient([node]);
    chain.commitBlock();
    await client.getBlock();
    node.overrides = { getBlock: () => forged.tip.answer };
    await expect(client.getBlock(forged.tip.height)).rejects.toThrow("is not certified");
    node.overrides = {};
    expect((await client.getBlock(forged.tip.height)).transactionCount).toBe(0);
  });

  test("makes a retired block unreadable without a block proof from a current certificate", async () => {
    const forged = chain.createFork();
    chain.commitChange(4);
    for (let index = 0; index < 3; index++) forged.commitBlock();
    const client = createClient([
      await startNode(chain, { getBlockProof: ({ heights }) => ({ proof: forged.proveBlocks(heights) }) }),
    ]);
    await client.getBlock();
    await expect(client.getBlock(1)).rejects.toThrow(UnprovableBlockError);
  });

  test("is known from a checkpoint, which rejects the old keys and proves earlier blocks", async () => {
    const forged = chain.createFork();
    for (let index = 0; index < 5; index++) forged.commitBlock();
    chain.commitChange(4);
    const validators = chain.validators.map(({ name, publicKey }) => ({
      name,
      public_key: encodeAddress(publicKey),
      region: "local",
    }));
    const checkpoint = {
      chain_id: chain.chainId,
      epoch: 1,
      epoch_id: chain.epochId.toString("hex"),
      first_height: 4,
      validators,
    };
    await expect(createClient([await startNode(forged)], { checkpoint }).getBlock()).rejects.toThrow(
      VerificationError,
    );
    expect((await createClient([await startNode(chain)], { checkpoint }).getBlock(1)).height).toBe(1);
  });

  const governanceKeys = [0, 1, 2, 3].map(generateValidator);
  const assignKey = (index) => ({
    approvers: governanceKeys,
    assignments: [[chain.validators[index], generateValidator()]],
  });
  test.each([
    ["the governance keys", true, () => ({ approvers: governanceKeys })],
    ["a validator for its own new governance key", true, () => assignKey(2)],
    ["only the other validators for that key", false, () => assignKey(3)],
    ["the voting keys", false, () => ({ approvers: chain.validators })],
    ["nobody, in version 1", false, () => ({})],
  ])("with the approval of %s is accepted: %s", async (_, isValid, buildOptions) => {
    chain = new MockChain(4, governanceKeys);
    chain.commitChange(1, buildOptions());
    const reading = createClient([await startNode(chain)]).getValidators();
    if (isValid) expect((await reading).epoch).toBe(1);
    else await expect(reading).rejects.toThrow("lacks the approvals");
  });
});

describe("a stream", () => {
  /** `selectBlocks` gets the blocks from the requested height on. */
  const startStreamNode = (selectBlocks = (blocks) => blocks) =>
    startNode(chain, {
      subscribeBlocks({ fromHeight }, { sendNotification }) {
        for (const block of selectBlocks(chain.blocks.slice(fromHeight - 1)))
          sendNotification(block.error ? block : { block: block.answer });
      },
    });
  const expectAllHeights = async (stream) => {
    const updates = await collectUpdates(stream, chain.tip.height);
    expect(updates.map(({ header }) => header.blockId)).toEqual(
      chain.blocks.map(({ blockId }) => blockId.toString("hex")),
    );
  };

  test.each([
    ["skips a height", (blocks) => [blocks[0], blocks[2]]],
    ["repeats a height", (blocks) => [blocks[0], blocks[0]]],
    ["sends another chain", () => new MockChain().blocks],
    ["lacks a height", (blocks) => [blocks[0], { error: buildRpcError("HistoryPruned", "otherNode") }]],
  ])("leaves a node that %s", async (_, selectBlocks) => {
    chain.commitBlock();
    await expectAllHeights(
      createClient([await startStreamNode(selectBlocks), await startStreamNode()]).subscribeBlocks({
        fromHeight: 1,
      }),
    );
  });

  test("leaves a silent node", async () => {
    const client = createClient([await startStreamNode(() => []), await startStreamNode()], {
      requestTimeoutMs: 500,
    });
    await expectAllHeights(client.subscribeBlocks({ fromHeight: 1 }));
  });

  test("throws if every node lacks the height", async () => {
    const pruned = await startStreamNode(() => [{ error: buildRpcError("HistoryPruned", "otherNode") }]);
    await expect(expectAllHeights(createClient([pruned]).subscribeBlocks({ fromHeight: 1 }))).rejects.toThrow(
      "HistoryPruned",
    );
  });

  test("unsubscribes while its consumer lags, and resumes without a gap", async () => {
    for (let index = 0; index < 300; index++) chain.commitBlock();
    const node = await startStreamNode();
    const stream = await createClient([node]).subscribeBlocks({ fromHeight: 1 });
    await stream.next();
    await waitUntil(() => node.countCalls("unsubscribeBlocks") === 1);
    const updates = await collectUpdates(stream, chain.tip.height);
    expect(updates.map(({ header }) => header.height)).toEqual(
      chain.blocks.slice(1).map(({ height }) => height),
    );
  });

  test.each([0, 8000])(
    "waits for a future height while the chain advances, and throws in a stall, %i ms ahead",
    async (offsetMs) => {
      const commitBlock = () => chain.commitBlock([], { time: chain.tip.time + 1 });
      advanceClock(offsetMs);
      const node = await startNode(chain, {
        getBlock: () => (isStalled ? chain.tip : commitBlock()).answer,
        subscribeBlocks({ fromHeight }, { sendNotification }) {
          if (fromHeight > chain.tip.height + 1) throw buildRpcError("NodeBehind");
          sendNotification({ block: (chain.blocks[fromHeight - 1] ?? commitBlock()).answer });
        },
      });
      let isStalled = false;
      const client = createClient([node], { streamTimeoutMs: 1 });
      const readUpdate = async (fromHeight) => (await client.subscribeBlocks({ fromHeight })).next();
      expect((await readUpdate(10)).value.header.height).toBe(10);
      isStalled = true;
      advanceClock(60_000);
      await expect(readUpdate(1000)).rejects.toThrow("NodeBehind");
    },
  );

  test("leaves a slow node that overflows each subscription", async () => {
    for (let index = 0; index < 20; index++) chain.commitBlock();
    advanceClock(60_000);
    const readTime = performance.now.bind(performance);
    const slow = await startNode(chain, {
      subscribeBlocks({ fromHeight }, { sendNotification }) {
        sendNotification({ block: chain.blocks[fromHeight - 1].answer, padding: ",".repeat(1 << 20) });
      },
    });
    const clock = vi.spyOn(performance, "now");
    clock.mockImplementation(() => readTime() + 3000 * slow.countCalls("subscribeBlocks"));
    onTestFinished(() => clock.mockRestore());
    await expectAllHeights(createClient([slow, await startStreamNode()]).subscribeBlocks({ fromHeight: 1 }));
    expect(slow.countCalls("subscribeBlocks")).toBeLessThan(8);
  });

  test("gets a notification that takes longer than the first timeout from every node", async () => {
    const node = await startNode(chain, {
      subscribeBlocks(_, { sendNotification }) {
        setTimeout(() => sendNotification({ block: chain.tip.answer }), 3000);
      },
    });
    const client = createClient([node], { requestTimeoutMs: 500 });
    await collectUpdates(client.subscribeBlocks({ fromHeight: 2 }), 2);
    expect(client.highestHeight).toBe(2);
  });

  test("of retired blocks outlasts a passing failure of their block proofs", async () => {
    chain.commitChange(4);
    const node = await startStreamNode();
    node.overrides.getBlockProof = ({ heights }) =>
      node.countCalls("getBlockProof") > 3
        ? { proof: chain.proveBlocks(heights) }
        : Promise.reject(buildRpcError("RateLimited"));
    const client = createClient([node]);
    await client.getBlock();
    await expectAllHeights(client.subscribeBlocks({ fromHeight: 1 }));
  });

  test("of a book retries a snapshot until streamTimeoutMs", async () => {
    const node = await startNode(chain, {
      getOrderBook: () =>
        node.countCalls("getOrderBook") % 8
          ? Promise.reject(buildRpcError("NodeBehind"))
          : chain.proveState(2),
    });
    const readBook = (streamTimeoutMs) => {
      const reader = new Reader(
        resolveOptions({
          genesis: chain.genesis,
          endpoints: [node.endpoint],
          requestTimeoutMs: 1e6,
          streamTimeoutMs,
        }),
      );
      onTestFinished(() => reader.pool.close());
      return iterateBook(reader, 0).next();
    };
    expect((await readBook(1e6)).value.value.bids).toEqual([]);
    await expect(readBook(1)).rejects.toThrow("NodeBehind");
  });

  test("ends at its signal, and throws when the client closes", async () => {
    const node = await startStreamNode();
    const [client, controller] = [createClient([node]), new AbortController()];
    const aborted = (await client.subscribeBlocks({ signal: controller.signal })).next();
    const closed = (await client.subscribeBlocks()).next();
    await waitUntil(() => node.countCalls("subscribeBlocks") === 2);
    controller.abort();
    expect((await aborted).done).toBe(true);
    client.close();
    await expect(closed).rejects.toThrow(ClientClosedError);
  });
});

test.each([
  { hasRecipientLink: true, name: "its account if the receipt links that" },
  { hasRecipientLink: false, name: "the key if the receipt does not link its account" },
])("the payer of a trade key's unpaid cancel with a sponsor is $name", async ({ hasRecipientLink }) => {
  const [tradeKey, sponsor] = await Promise.all([2, 3].map((index) => SigningKey.deriveTestAccount(index)));
  const node = await startNode(chain, {
    getTransaction(params) {
      return { ...this.getTransaction(params), charges: EMPTY_TOPIC };
    },
  });
  const client = createClient([node]);
  const options = { delegation: { account: address, grantId: 1n }, sponsor: sponsor.address };
  const session = client.openSession(tradeKey, options);
  const transaction = await session.signOperation({ op: "cancel", market: 0, orderId: 1n });
  const recipientLink = hasRecipientLink ? [1, ...Array(12).fill(0), 1] : [0];
  // A failure with `insufficient_fee`, and no sender link.
  chain.commitBlock([transaction], { receipt: Buffer.from([1, 0, 0, ...recipientLink]) });
  expect((await client.getTransaction(transaction.id)).payer).toBe(
    hasRecipientLink ? address : tradeKey.address,
  );
});
