/** Every connection of a client can reach an outdated or dead backend of a load balancer. */

import { once } from "node:events";
import { connect, createServer } from "node:net";
import { beforeEach, expect, onTestFinished, test } from "vitest";
import { advanceClock, freezeClock, mockMonotonicClock } from "../support/clock.js";
import { MockChain } from "../support/mock-chain.js";
import { createClient, startNode } from "../support/mock-node.js";
import { key } from "../support/sessions.js";

let chain, advanceMonotonicClock;
beforeEach(() => {
  freezeClock();
  advanceMonotonicClock = mockMonotonicClock();
  chain = new MockChain();
});

/** The first connection reaches a node of `firstChain`, and each later one a node of `chain`. */
async function startBalancer(firstChain) {
  const sockets = [];
  const backends = [await startNode(firstChain), await startNode(chain)];
  const selectBackend = (socket) => {
    if (!sockets.includes(socket)) sockets.push(socket);
    return backends[socket === sockets[0] ? 0 : 1];
  };
  const balancer = await startNode(chain, {
    getBlock: (params, { socket }) => selectBackend(socket).getBlock(params),
    getAccount: (_, { socket }) => selectBackend(socket).getAccount(),
  });
  return Object.assign(balancer, { sockets });
}

test("a read leaves the outdated backends of two balancers", async () => {
  const outdatedChain = chain.createFork();
  advanceClock(8000);
  const { height } = chain.commitBlock();
  const balancers = [await startBalancer(outdatedChain), await startBalancer(outdatedChain)];
  const client = createClient(balancers);
  expect((await client.getBalances(key.address)).header.height).toBe(height);
});

test("a fast clock closes no connection in use, and opens few others", async () => {
  const balancers = [await startBalancer(chain), await startBalancer(chain)];
  const client = createClient(balancers);
  advanceClock(8000);
  for (let index = 0; index < 8; index++) {
    await client.getBalances(key.address);
    advanceMonotonicClock(500);
  }
  // The trials are at 0, 1 and 3 s.
  expect(balancers.map(({ sockets }) => sockets.length)).toEqual([4, 4]);
  expect(balancers.map(({ sockets }) => sockets[0].readyState)).toEqual([1, 1]);
});

test("a read by height leaves a backend that advances 3 s behind the others", async () => {
  const laggingChain = chain.createFork();
  for (let index = 0; index < 20; index++) chain.commitBlock();
  advanceClock(3000);
  const { height } = chain.commitBlock();
  const balancer = await startBalancer(laggingChain);
  const { getBlock } = balancer.overrides;
  balancer.overrides.getBlock = (params, context) => {
    if (params.minHeight === laggingChain.blocks.length + 1)
      laggingChain.blocks.push(chain.blocks[params.minHeight - 1]);
    return getBlock(params, context);
  };
  expect((await createClient([balancer]).getTransactionIds(height)).header.height).toBe(height);
});

/** Fails the first `failureCount` handshakes, and forwards the later connections to a node. */
async function startFailingBalancer(failureCount) {
  const port = Number((await startNode(chain)).endpoint.split(":")[1]);
  const balancer = { chain, connectionCount: 0 };
  const server = createServer((socket) => {
    if (balancer.connectionCount++ < failureCount) return socket.destroy();
    const backend = connect(port, "127.0.0.1");
    socket.pipe(backend).pipe(socket);
    for (const stream of [socket, backend]) stream.on("error", () => {});
  });
  onTestFinished(() => server.close());
  await once(server.listen(0, "127.0.0.1"), "listening");
  return Object.assign(balancer, { endpoint: `127.0.0.1:${server.address().port}` });
}

test("a read repeats a failed handshake of its only endpoint", async () => {
  const client = createClient([await startFailingBalancer(1)]);
  expect((await client.getBlock()).height).toBe(chain.tip.height);
});

test("a read ends at the second failed handshake", async () => {
  const client = createClient([await startFailingBalancer(2)]);
  await expect(client.getBlock()).rejects.toMatchObject({ name: "UnreachableError" });
});
