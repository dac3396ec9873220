/** Every read and stream, with the answers of a real node that a proxy falsifies one member at a time. */

import { once } from "node:events";
import { afterAll, beforeAll, expect, test } from "vitest";
import WebSocket, { WebSocketServer } from "ws";
import { SigningKey, VerificationError } from "../../dist/index.js";
import { mockMonotonicClock } from "../support/clock.js";
import { buildTransfer, collectItems, collectUpdates } from "../support/helpers.js";
import { Localnet, settleTransaction } from "../support/localnet.js";

const [key, other] = await Promise.all([1, 2].map((index) => SigningKey.deriveTestAccount(index)));
const { address } = key;

let localnet, proxy, confirmation, falsifiedMember;

/** Alters the parent ID of a header, and the last byte of any other member. */
function flipBit(member, text) {
  const bytes = Buffer.from(text || "AA==", "base64");
  bytes[member === "certifiedHeader" ? 20 : bytes.length - 1] ^= 1;
  return bytes.toString("base64");
}

/** It relays `getParameters` unchanged if that is the client's check of a market, the first call of its connection. */
function relayConnection(socket, { url }) {
  const upstream = new WebSocket(`ws://${localnet.endpoints[0]}`).on("error", () => socket.close());
  const opening = new Promise((resolve) => upstream.on("open", resolve));
  const falsifyValue = (member, value) => {
    if (member !== falsifiedMember) return value;
    if (member === "markets") return [...value, { ...value[0], events: "?" }];
    return typeof value === "string" ? flipBit(member, value) : value;
  };
  socket
    .on("message", (text) => opening.then(() => upstream.send(String(text))))
    .on("close", () => upstream.close());
  upstream.on("message", (text) => {
    const message = JSON.parse(text);
    socket.send(
      JSON.stringify(message, message.id === 0 && /Book|Market/.test(url) ? undefined : falsifyValue),
    );
  });
}

beforeAll(async () => {
  localnet = await Localnet.startCluster("--validators", 1, "--fee", 1);
  const client = localnet.createClient();
  const session = client.openSession(key);
  const order = { op: "place", market: 0, side: "buy", price: 1n, quantity: 1n };
  const items = [
    { ...order, orderId: 1n },
    { ...order, orderId: 2n, timeInForce: "ioc" },
  ];
  confirmation = await settleTransaction(
    client,
    await session.signOperation({ op: "batch", mode: "per_item", items }),
  );
  proxy = new WebSocketServer({ host: "127.0.0.1", port: 0 }).on("connection", relayConnection);
  localnet.addCleanup(() => proxy.close());
  await once(proxy, "listening");
});
afterAll(() => localnet?.stopCluster());

async function callMethod(method, args) {
  const client = localnet.createClient({
    endpoints: [`127.0.0.1:${proxy.address().port}/${method}`],
    requestTimeoutMs: 60_000,
    streamTimeoutMs: 1,
  });
  const { height } = confirmation.header;
  if (method.startsWith("subscribe"))
    return collectUpdates(client[method](...args, { fromHeight: height }), height);
  if (method === "getConfirmation") return client[method](confirmation.transactionId);
  return method.endsWith("History") ? collectItems(client[method](...args)) : client[method](...args);
}

test.each([
  ["getBalances", [], [address]],
  ["getOrderBook", [], [0]],
  ["getOrder", [], [address, 1n]],
  ["getOpenOrders", [], [address]],
  ["getTradeKeys", [], [address]],
  ["getAllowance", [], [address, other.address]],
  ["getCancelDeadline", [], [address]],
  ["getParameters", [], []],
  ["getConfirmation", ["receipt"], []],
  ["getAccountHistory", ["receipt", "events"], [address]],
  ["getOrderHistory", ["events"], [address]],
  ["subscribeAccount", ["receipt", "events"], [address]],
  ["subscribeOrders", ["events"], [address]],
  ["subscribeMarket", ["events"], [0]],
  ["subscribeFees", ["events"], []],
])("%s rejects a false header, proof and %j", async (method, members, args) => {
  falsifiedMember = undefined;
  await callMethod(method, args);
  for (falsifiedMember of ["certifiedHeader", "proof", ...members]) {
    await expect(callMethod(method, args), falsifiedMember).rejects.toThrow(VerificationError);
  }
});

test("a repeated market of an order history is not decoded", async () => {
  falsifiedMember = "markets";
  await expect(callMethod("getOrderHistory", [address])).rejects.toThrow("must ascend");
});

test("a history leaves a node that is slow to serve its pages", async () => {
  const direct = localnet.createClient();
  const session = direct.openSession(other);
  for (let index = 0; index < 6; index++)
    await settleTransaction(direct, await session.signOperation(buildTransfer(other)));
  falsifiedMember = undefined;
  const advanceMonotonicClock = mockMonotonicClock(true);
  let slowPageCount = 0;
  proxy.once("connection", (socket) =>
    socket.on("message", (text) => {
      if (JSON.parse(text).method !== "getAccountHistory") return;
      slowPageCount++;
      advanceMonotonicClock(100_000);
    }),
  );
  const endpoints = [`127.0.0.1:${proxy.address().port}`, localnet.endpoints[0]];
  const client = localnet.createClient({ endpoints, requestTimeoutMs: 60_000, maxBlockAgeMs: 1e6 });
  expect(await collectItems(client.getAccountHistory(other.address, { pageSize: 1 }))).toHaveLength(6);
  expect(slowPageCount).toBe(2);
});

test("a history stays at the faster of two slow nodes", async () => {
  falsifiedMember = undefined;
  const pageCounts = [];
  const delayPages = (socket) => {
    const index = pageCounts.push(0) - 1;
    socket.on("message", (text) => {
      if (JSON.parse(text).method !== "getAccountHistory") return;
      pageCounts[index]++;
      advanceMonotonicClock(index === 0 ? 100_000 : 1_000_000);
    });
  };
  const direct = localnet.createClient();
  const session = direct.openSession(other);
  for (let index = 0; index < 6; index++)
    await settleTransaction(direct, await session.signOperation(buildTransfer(other)));
  const advanceMonotonicClock = mockMonotonicClock(true);
  proxy.on("connection", delayPages);
  const endpoint = `127.0.0.1:${proxy.address().port}`;
  const options = {
    endpoints: [endpoint, `${endpoint}/second`],
    requestTimeoutMs: 60_000,
    maxBlockAgeMs: 1e6,
  };
  await collectItems(localnet.createClient(options).getAccountHistory(other.address, { pageSize: 1 }));
  proxy.off("connection", delayPages);
  expect(pageCounts[1]).toBe(1);
});

test("a history returns to a node whose one late page was short, beside a slow node", async () => {
  falsifiedMember = undefined;
  const direct = localnet.createClient();
  const session = direct.openSession(other);
  for (let index = 0; index < 8; index++)
    await settleTransaction(direct, await session.signOperation(buildTransfer(other)));
  const advanceMonotonicClock = mockMonotonicClock(true);
  const pageCounts = [];
  // Both nodes serve one entry per page. The second page of the first takes 300 s, and each of the second 100 s.
  const shortenPages = (socket) => {
    const [index, [relayRequest]] = [pageCounts.push(0) - 1, socket.listeners("message")];
    socket.off("message", relayRequest).on("message", (text) => {
      const request = JSON.parse(text);
      if (request.method === "getAccountHistory") {
        request.params.limit = 1;
        pageCounts[index]++;
        advanceMonotonicClock(index === 1 ? 100_000 : pageCounts[0] === 2 ? 300_000 : 0);
      }
      relayRequest(JSON.stringify(request));
    });
  };
  proxy.on("connection", shortenPages);
  const endpoint = `127.0.0.1:${proxy.address().port}`;
  const options = {
    endpoints: [endpoint, `${endpoint}/second`],
    requestTimeoutMs: 60_000,
    maxBlockAgeMs: 1e6,
  };
  await collectItems(localnet.createClient(options).getAccountHistory(other.address, { pageSize: 1000 }));
  proxy.off("connection", shortenPages);
  expect(pageCounts[1]).toBe(1);
});
