/** Every read of the latest state has the header that shows whether it is outdated. */

import { afterAll, beforeAll, expect, test, vi } from "vitest";
import { Client, SigningKey } from "../../dist/index.js";
import { collectItems } from "../support/helpers.js";
import { Localnet } from "../support/localnet.js";

const { address } = await SigningKey.deriveTestAccount(1);

/** The arguments of each method. */
const LATEST_READS = {
  getAccountHistory: [address],
  getAllowance: [address, address],
  getBalance: [address],
  getBalances: [address],
  getBlock: [],
  getCancelDeadline: [address],
  getHeightAtTime: [Number.MAX_SAFE_INTEGER],
  getOpenOrders: [address],
  getOrder: [address, 1n],
  getOrderBook: [0],
  getOrderHistory: [address],
  getParameters: [],
  getTradeKeys: [address],
  getUnits: [],
  getValidators: [],
};
/** They return a proven commit, a node's unverified claim, or the signing time. */
const OTHER_READS = ["getConfirmation", "getStatus", "getTime", "getTransaction", "getTransactionIds"];

let localnet;
beforeAll(async () => {
  localnet = await Localnet.startCluster();
});
afterAll(() => localnet?.stopCluster());

test("every read is listed", () => {
  const names = Object.getOwnPropertyNames(Client.prototype).filter((name) => name.startsWith("get"));
  expect(names.sort()).toEqual([...Object.keys(LATEST_READS), ...OTHER_READS].sort());
});

test.each(Object.entries(LATEST_READS))("%s shows an outdated state", async (method, methodArguments) => {
  const client = localnet.createClient({ requestTimeoutMs: 20_000, maxBlockAgeMs: 60_000 });
  const result = await client[method](...methodArguments);
  if (Symbol.asyncIterator in result) await collectItems(result);
  const header = method === "getBlock" ? result : result.header;
  expect(client.isOutdated(header)).toBe(false);
  const clock = vi.spyOn(Date, "now").mockReturnValue(Date.now() + 120_000);
  expect(client.isOutdated(header)).toBe(true);
  clock.mockRestore();
});
