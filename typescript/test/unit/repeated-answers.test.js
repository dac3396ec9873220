/**
 * A node can repeat genuine parts of an answer up to the message limit, and decoding them all would block the process.
 * Each answer here ends with a malformed part, whose error the client reports only if it gets that far.
 */

import { readFileSync } from "node:fs";
import { beforeEach, expect, test } from "vitest";
import * as browserBytes from "../../dist/formats/browser-bytes.js";
import * as nodeBytes from "../../dist/formats/node-bytes.js";
import { signUnordered } from "../../dist/index.js";
import { freezeClock } from "../support/clock.js";
import { collectItems } from "../support/helpers.js";
import { MockChain } from "../support/mock-chain.js";
import { createClient, startNode } from "../support/mock-node.js";
import { key, transfer } from "../support/sessions.js";

const readVectors = (name) =>
  JSON.parse(readFileSync(new URL(`../../../vectors/${name}.json`, import.meta.url)));

let chain, transactions;
beforeEach(async () => {
  freezeClock();
  chain = new MockChain();
  transactions = await Promise.all([0, 1].map(() => signUnordered(key, chain.chainId, transfer)));
  chain.commitBlock(transactions);
});

const createClientOf = async (overrides) => createClient([await startNode(chain, overrides)]);

test("a repeated block of a history ends its verification", async () => {
  const { address, page } = readVectors("history").history.find(({ name }) => name === "whole history");
  const batches = [page.batches[0], page.batches[0], null];
  const node = await startNode(
    { genesis: readVectors("genesis") },
    { getAccountHistory: () => ({ ...page, batches }) },
  );
  await expect(collectItems(createClient([node]).getAccountHistory(address))).rejects.toThrow(
    "omits the entry",
  );
});

test("a repeated receipt is not decoded", async () => {
  const confirmation = chain.proveTransaction(transactions[0].id);
  confirmation.transactions.push({ ...confirmation.transactions[0], receipt: "?" });
  const client = await createClientOf({ getTransaction: () => ({ confirmation }) });
  await expect(client.getConfirmation(transactions[0].id)).rejects.toThrow("must ascend");
});

test("surplus transaction IDs are not hashed", async () => {
  const transactionIds = [...transactions.map(({ id }) => id), "?"];
  const client = await createClientOf({ getBlock: () => ({ ...chain.tip.answer, transactionIds }) });
  await expect(client.getTransactionIds(3)).rejects.toThrow("expected 2 transaction IDs");
});

test("a repeated change proof ends the verification of its page", async () => {
  chain.commitChange(4);
  const proofs = [chain.changeProofs[0], chain.changeProofs[0], "?"];
  const client = await createClientOf({ getValidatorChanges: () => ({ epoch: 1, proofs }) });
  await expect(client.getBlock()).rejects.toThrow("expected the change of epoch 1");
});

test("the result of a send has no receipts of other transactions", async () => {
  const [first, second] = transactions.map(({ id }) => chain.proveTransaction(id));
  const confirmation = {
    ...first,
    transactions: [...first.transactions, ...second.transactions],
    proof: "AAAAAA==",
  };
  const faulty = await startNode(chain, { sendTransactions: () => [{ result: { confirmation } }] });
  const honest = await startNode(chain);
  await createClient([faulty, honest]).submitTransaction(transactions[0]);
  expect(honest.countCalls("sendTransactions")).toBe(1);
});

const LARGE_FIELD = "A".repeat(32 << 20);

/** Returns a function for the CPU time since its previous call. That does not depend on the load of the machine. */
function startCpuTimer() {
  let previousUsage = process.cpuUsage();
  return () => {
    const { user, system } = process.cpuUsage(previousUsage);
    previousUsage = process.cpuUsage();
    return user + system;
  };
}

/** Returns the longest task of a lookup whose first node adds `members` to its receipt. The node's tasks count too. */
async function measureLongestTask(members) {
  const confirmation = chain.proveTransaction(transactions[0].id);
  Object.assign(confirmation.transactions[0], members);
  const faulty = await startNode(chain, { getTransaction: () => ({ confirmation }) });
  const client = createClient([faulty, await startNode(chain)]);
  const [taskTimes, takeCpuTime] = [[], startCpuTimer()];
  const timer = setInterval(() => taskTimes.push(takeCpuTime()), 1);
  await client.getConfirmation(transactions[0].id).finally(() => clearInterval(timer));
  return Math.max(...taskTimes, takeCpuTime());
}

test("a large false receipt blocks little longer than an ignored member", async () => {
  const [ignoredTimes, falseTimes] = [[], []];
  for (let index = 0; index < 3; index++) {
    ignoredTimes.push(await measureLongestTask({ padding: LARGE_FIELD }));
    falseTimes.push(await measureLongestTask({ receipt: LARGE_FIELD }));
  }
  expect(Math.min(...falseTimes)).toBeLessThan(1.5 * Math.min(...ignoredTimes));
  // Both lookups share the receive path, so only this bound shows a slowdown of it.
  const [text, takeCpuTime] = [JSON.stringify(LARGE_FIELD), startCpuTimer()];
  const parsingTime = Math.min(...Array.from({ length: 5 }, () => JSON.parse(text) && takeCpuTime()));
  expect(Math.min(...falseTimes)).toBeLessThan(12 * parsingTime);
});

// Known issue: a browser has no synchronous native hash, and only recent ones have a native base64 decoder.
test.fails("a browser decodes and hashes a large field in little more time than it parses it", () => {
  const [text, takeCpuTime] = [JSON.stringify(LARGE_FIELD), startCpuTimer()];
  const parsingTime = Math.min(...Array.from({ length: 5 }, () => JSON.parse(text) && takeCpuTime()));
  browserBytes.hashBytes(browserBytes.decodeBase64(LARGE_FIELD));
  expect(takeCpuTime()).toBeLessThan(3 * parsingTime);
});

test.each(["", "AA==", "AAE=", "AAEC", "+/+/"])("Node.js and a browser decode and hash %j alike", (text) => {
  const [actual, expected] = [nodeBytes, browserBytes].map(({ decodeBase64, hashBytes }) => [
    decodeBase64(text),
    hashBytes(Uint8Array.of(1), decodeBase64(text)),
  ]);
  expect(actual).toStrictEqual(expected);
});

test.each(["A", "AA?A", "AA==AAAA", "A A=", 4, null])("Node.js refuses the base64 text %j", (text) => {
  expect(() => nodeBytes.decodeBase64(text)).toThrow(TypeError);
});
