/** A JSON-RPC server for a `MockChain`. It is honest until a test overrides one of its methods. */

import { once } from "node:events";
import { onTestFinished } from "vitest";
import { WebSocketServer } from "ws";
import { Client, Transaction } from "../../dist/index.js";

export function buildRpcError(name, retry = "later", retryAfterMs = undefined) {
  return { code: 1000, message: "from the mock node", data: { name, retry, retryAfterMs } };
}

class MockNode {
  calls = [];
  /** The request target of each connection. */
  urls = [];
  /** Takes a transaction, and returns an item of `sendTransactions` to answer without executing it. */
  interceptTransaction = () => undefined;

  constructor(chain, overrides) {
    this.chain = chain;
    this.overrides = overrides;
  }

  async handleCall(socket, { id, method, params }) {
    const sendMessage = (message) => socket.send(JSON.stringify({ jsonrpc: "2.0", ...message }));
    const sendNotification = (result, subscription = id) =>
      setImmediate(() => sendMessage({ params: { subscription, result } }));
    this.calls.push({ method, params });
    try {
      const handler = this.overrides[method] ?? this[method];
      const result = await handler?.call(this, params, { socket, id, sendNotification });
      sendMessage({ id, result: result === undefined ? id : result });
    } catch (error) {
      if (error instanceof Error) throw error;
      sendMessage({ id, error });
    }
  }

  countCalls(method) {
    return this.calls.filter((call) => call.method === method).length;
  }

  getBlock({ height = this.chain.tip.height, minHeight = 0 }) {
    if (minHeight > this.chain.tip.height) throw buildRpcError("NodeBehind");
    const { answer, transactions } = this.chain.blocks[height - 1];
    return { ...answer, transactionIds: transactions.map(({ id }) => id) };
  }

  getHeightAtTime({ time }) {
    const index = this.chain.blocks.findLastIndex((block) => block.time <= time);
    return { block: this.chain.blocks[index]?.answer, nextBlock: this.chain.blocks[index + 1]?.answer };
  }

  getAccount() {
    return this.chain.proveState();
  }

  getBlockProof({ heights }) {
    if (heights.at(-1) >= this.chain.tip.height) throw buildRpcError("NodeBehind");
    return { proof: this.chain.proveBlocks(heights) };
  }

  getValidatorChanges({ fromEpoch }) {
    const proofs = this.chain.changeProofs ?? [];
    return { epoch: proofs.length, proofs: proofs.slice(fromEpoch, fromEpoch + 2) };
  }

  getTransaction({ id }) {
    const confirmation = this.chain.proveTransaction(id);
    const transaction = this.chain
      .listTransactions()
      .find((item) => item.id === id)
      ?.toBase64();
    const height = confirmation?.height ?? this.chain.tip.height;
    return { id, status: confirmation ? "confirmed" : "unknown", height, confirmation, transaction };
  }

  subscribeConfirmations() {
    return "confirmations";
  }

  /** Commits at once what the session rule admits. */
  sendTransactions({ transactions }, { sendNotification }) {
    const accepted = [];
    const results = transactions.map(Transaction.fromBase64).map((transaction) => {
      if (this.chain.proveTransaction(transaction.id)) return { result: this.getTransaction(transaction) };
      const item = this.checkSessionRule(transaction, accepted) ?? this.interceptTransaction(transaction);
      if (!item) accepted.push(transaction);
      return item || { result: { status: "pending" } };
    });
    this.chain.commitBlock(accepted);
    for (const { id } of accepted) sendNotification(this.chain.proveTransaction(id), "confirmations");
    return results;
  }

  checkSessionRule({ sessionId, validFrom, after = 0 }, accepted) {
    if (sessionId === undefined) return undefined;
    const floor =
      [...this.chain.listTransactions(), ...accepted].findLast((item) => item.sessionId === sessionId)
        ?.validFrom ?? 0;
    if (validFrom <= floor) return { error: buildRpcError("InvalidTransaction", "never") };
    return after > floor ? { error: buildRpcError("PredecessorMissing") } : undefined;
  }
}

export async function startNode(chain, overrides = {}) {
  const node = new MockNode(chain, overrides);
  const server = new WebSocketServer({ host: "127.0.0.1", port: 0 });
  server.on("connection", (socket, { url }) => {
    node.urls.push(url);
    socket.on("message", (text) => node.handleCall(socket, JSON.parse(text))).on("error", () => {});
  });
  onTestFinished(() => server.close());
  await once(server, "listening");
  return Object.assign(node, { endpoint: `127.0.0.1:${server.address().port}` });
}

/** No timeout passes unless `options` shortens it. */
export function createClient(nodes, options = {}) {
  const endpoints = nodes.map(({ endpoint }) => endpoint);
  const timeouts = {
    requestTimeoutMs: 1e6,
    resendTimeoutMs: 1e6,
    expiryTimeoutMs: 1e6,
    streamTimeoutMs: 1e6,
  };
  const client = new Client({ genesis: nodes[0].chain.genesis, endpoints, ...timeouts, ...options });
  onTestFinished(() => client.close());
  return client;
}
