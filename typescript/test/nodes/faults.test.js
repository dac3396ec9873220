/** Real nodes that are killed and paused, with the client's default timeouts. */

import { afterAll, beforeAll, expect, onTestFinished, test } from "vitest";
import { SigningKey } from "../../dist/index.js";
import { buildTransfer, collectItems, waitUntil } from "../support/helpers.js";
import { Localnet, settleTransaction } from "../support/localnet.js";

const [payer, payee, trader] = await Promise.all(
  [1, 2, 3].map((index) => SigningKey.deriveTestAccount(index)),
);
const LIFETIME = { lifetimeMs: 115_000 };

let localnet;
beforeAll(async () => {
  localnet = await Localnet.startCluster();
});
afterAll(() => localnet?.stopCluster());

function waitForPhase(index, phase) {
  const client = localnet.createClient({ endpoints: [localnet.endpoints[index]] });
  return waitUntil(async () => (await client.getStatus().catch(() => ({}))).phase === phase);
}

function pauseNode(index) {
  localnet.signalNode(index, "SIGSTOP");
  onTestFinished(() => localnet.signalNode(index, "SIGCONT"));
}

test("a skip releases a cancel, and both kinds of expiry are proven", async () => {
  const client = localnet.createClient();
  const session = client.openSession(trader);
  const withheld = await session.signOperation(buildTransfer(payer), LIFETIME);
  expect(
    (await settleTransaction(client, await session.signOperation({ op: "cancel_all" }, LIFETIME))).status,
  ).toBe("confirmed");
  expect((await settleTransaction(client, withheld)).status).toBe("expired");
  expect(Date.now() * 1000).toBeLessThan(withheld.expiresAt);
  const unsent = await session.signOperation(buildTransfer(payer), { lifetimeMs: 100 });
  expect((await client.resolveTransaction(unsent)).status).toBe("expired");
  expect(await collectItems(client.getAccountHistory(trader.address))).toHaveLength(1);
});

test("payments execute once and in order, and reads and a stream continue, through a kill, a pause and a stall", async () => {
  const client = localnet.createClient();
  const session = client.openSession(payer);
  const initialBalance = (await client.getBalance(payee.address)).value.free;
  let streamedCount = 0;
  const isLastUpdate = ({ value }) => {
    streamedCount += value.length;
    return value.some(({ transaction }) => transaction.payload.memo.length > 0);
  };
  const updates = collectItems(
    await localnet.createClient({ streamTimeoutMs: 180_000 }).subscribeAccount(payee.address),
    isLastUpdate,
  );

  const confirmed = [];
  const executePayment = async (memo) => {
    const transaction = await session.signOperation(buildTransfer(payee), { ...LIFETIME, memo });
    const outcome = await settleTransaction(client, transaction);
    if (outcome.status === "expired") return executePayment(memo);
    const minBalance = initialBalance + BigInt(confirmed.push(transaction));
    const balance = await client
      .getBalance(payee.address)
      .catch((error) => expect(error.name).toMatch(/Rpc|NoResponse|Unreachable/));
    if (balance?.value) expect(balance.value.free).toBeGreaterThanOrEqual(minBalance);
  };
  let isRunning = true;
  const workers = Array.from({ length: 8 }, async () => {
    while (isRunning) await executePayment();
  });
  const waitForProgress = (count = confirmed.length + 24) =>
    Promise.race([...workers, waitUntil(() => streamedCount >= count)]);

  // Each of the first two faults hits the endpoint that the clients then use.
  await waitForProgress();
  pauseNode(0);
  await waitForProgress();
  localnet.signalNode(0, "SIGCONT");
  localnet.signalNode(1, "SIGKILL");
  await waitForProgress();
  pauseNode(2);
  await waitForPhase(3, "stalled");
  localnet.restartNode(1);
  localnet.signalNode(2, "SIGCONT");
  await waitForPhase(1, "active");
  await waitForProgress();
  isRunning = false;
  await Promise.all(workers);
  await executePayment("last");

  const streamedIds = (await updates).flatMap(({ value }) => value.map(({ transaction }) => transaction.id));
  expect(streamedIds).toEqual(
    confirmed.sort((left, right) => left.validFrom - right.validFrom).map(({ id }) => id),
  );
  expect((await client.getBalance(payee.address)).value.free).toBe(initialBalance + BigInt(confirmed.length));
});
