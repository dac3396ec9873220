/** No message of a node ends the process of a client. Each client runs in a process of its own, with a small heap. */

import { execFile } from "node:child_process";
import { promisify } from "node:util";
import { expect, onTestFinished, test } from "vitest";
import { MockChain } from "../support/mock-chain.js";
import { buildRpcError, startNode } from "../support/mock-node.js";

const MAX_HEAP_MIB = 640;
const CLIENT_SOURCE = `
  import { Client, SigningKey } from ${JSON.stringify(new URL("../../dist/index.js", import.meta.url))};
  const client = new Client({ ...JSON.parse(process.argv[1]), requestTimeoutMs: 1e6, resendTimeoutMs: 1e6 });
  const key = await SigningKey.deriveTestAccount(1);
  await client.getBalance(key.address);
  const operation = { op: "transfer", to: key.address, asset: 0, amount: 1n };
  console.log((await client.openSession(key).submitOperation(operation, { lifetimeMs: 100_000 })).status);
  client.close();
`;

const waitForever = () => new Promise(() => {});

/** Returns a Borsh list of `itemCount` items that consist of zeros, after `prefix`, in base64. */
function encodeZeroList(prefix, itemCount, itemBytes) {
  const bytes = Buffer.alloc(prefix.length + 4 + itemCount * itemBytes);
  bytes.set(prefix);
  bytes.writeUInt32LE(itemCount, prefix.length);
  return bytes.toString("base64");
}

const faults = {
  "a deeply nested error message": {
    sendTransactions(_, { socket, id }) {
      const refusal = JSON.stringify({ id, result: [{ error: buildRpcError("MempoolFull") }] });
      socket.send(refusal.replace(/"from the mock node"/, "[".repeat(20_000) + "]".repeat(20_000)));
      return waitForever();
    },
  },
  "a text above the longest string": {
    getAccount: (_, { socket }) => socket.send(Buffer.alloc(512 << 20, " "), { binary: false }),
  },
  "20 million JSON objects": {
    getAccount: (_, { socket }) => socket.send(`[${"{},".repeat(20_000_000)}{}]`),
  },
  "millions of range proofs": {
    getAccount() {
      return { ...this.chain.proveState(), proof: encodeZeroList([], 6_000_000, 20) };
    },
  },
  "millions of leaves in a range proof": {
    getAccount() {
      const prefix = [1, ...new Uint8Array(15)];
      return { ...this.chain.proveState(), proof: encodeZeroList(prefix, 8_000_000, 8) };
    },
  },
  "millions of siblings in a proof of receipts": {
    sendTransactions() {
      const proof = encodeZeroList([], 5_000_000, 32);
      return [{ result: { confirmation: { ...this.chain.tip.answer, transactions: [], proof } } }];
    },
  },
  "confirmations without end, whose change proofs it withholds": {
    getValidatorChanges: waitForever,
    async sendTransactions(_, { socket }) {
      const result = { ...new MockChain().tip.answer, padding: "x".repeat(16 << 20) };
      const message = Buffer.from(JSON.stringify({ params: { subscription: "confirmations", result } }));
      while (!(await new Promise((resolve) => socket.send(message, { binary: false }, resolve))));
    },
  },
};

test.each(Object.keys(faults))("a client fails over from a node that sends %s", async (name) => {
  const chain = new MockChain();
  // The client signs only after a recent or a new block.
  const timer = setInterval(() => chain.commitBlock(), 500);
  onTestFinished(() => clearInterval(timer));
  const [faulty, honest] = [await startNode(chain, faults[name]), await startNode(chain)];
  const options = JSON.stringify({
    genesis: chain.genesis,
    endpoints: [faulty.endpoint, honest.endpoint],
    maxBlockAgeMs: 1e6,
  });
  const flags = [`--max-old-space-size=${MAX_HEAP_MIB}`, "--input-type=module"];
  const { stdout } = await promisify(execFile)(process.execPath, [...flags, "-e", CLIENT_SOURCE, options]);
  expect(stdout).toBe("confirmed\n");
  expect(honest.calls).not.toEqual([]);
});
