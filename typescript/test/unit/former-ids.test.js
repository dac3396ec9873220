/** A transaction states the former IDs of unconfirmed renamings, as in the programs of the Rust client's model. */

import { readFileSync } from "node:fs";
import { beforeEach, expect, test, vi } from "vitest";
import { decodePayload } from "../../dist/formats/payload.js";
import { SigningKey, signUnordered } from "../../dist/index.js";
import { listTrailingCancelSigners, recordConfirmation } from "../../dist/submission/signing.js";
import { Confirmation } from "../../dist/verification/confirmation.js";
import { MockChain } from "../support/mock-chain.js";
import { createClient, startNode } from "../support/mock-node.js";
import { cancel, freezeLaterClock, INVALID, place } from "../support/sessions.js";

const { programs } = JSON.parse(readFileSync(new URL("../../../vectors/renamings.json", import.meta.url)));
const decodeBase64 = (text) => new Uint8Array(Buffer.from(text, "base64"));
const buildRenaming = (orderId, newOrderId) => ({
  op: "replace",
  market: 0,
  orderId,
  newOrderId,
  price: 1n,
  quantity: 1n,
});
const listFormerIds = ({ payload }) => payload.formerIds?.map(({ orderId }) => orderId) ?? [];

let accountIndex = 0;
let key, node, client;
beforeEach(async () => {
  freezeLaterClock();
  key = await SigningKey.deriveTestAccount(accountIndex++);
  node = await startNode(new MockChain());
  client = createClient([node]);
});

async function describeCancels(transaction, confirmation) {
  const cancels = await Promise.all(
    listTrailingCancelSigners(transaction, confirmation).map((sign) => sign()),
  );
  return cancels.map(({ validFrom, payload: { operation, formerIds } }) => {
    const orders = [...(formerIds ?? operation.items)].sort((left, right) =>
      Number(left.orderId - right.orderId),
    );
    const bounds = orders.flatMap(({ signedBefore }) => (signedBefore ? `<${signedBefore}` : []));
    return `${validFrom}: ${[...orders.map(({ orderId }) => orderId), ...bounds].join(" ")}`;
  });
}

test.each(programs)(
  "the program of $name gets the same former IDs and trailing cancels",
  async ({ steps }) => {
    const [session, transactions] = [client.openSession(key), []];
    for (const { clock, payload, index, receipt, trailingCancels } of steps) {
      if (payload) {
        const expected = decodePayload(decodeBase64(payload));
        vi.setSystemTime(clock / 1000);
        transactions.push(await session.signOperation(expected.operation));
        expect(transactions.at(-1).payload).toEqual(expected);
        expect(await describeCancels(transactions.at(-1))).toEqual(trailingCancels);
      } else {
        const confirmation = new Confirmation(transactions[index].id, undefined, 0, decodeBase64(receipt));
        recordConfirmation(client.chainId, transactions[index], confirmation);
        expect(await describeCancels(transactions[index], confirmation)).toEqual(trailingCancels);
      }
    }
  },
);

test("a refused renaming is stated in every session and in version 1, until a cancel with it succeeds", async () => {
  node.interceptTransaction = ({ payload }) => payload?.operation.op === "replace" && INVALID;
  expect((await client.openSession(key).submitOperation(buildRenaming(2n, 1n))).status).toBe("refused");
  expect(listFormerIds(await signUnordered(key, client.chainId, cancel, { nonce: 1n }))).toEqual([2n]);
  const transaction = await client.openSession(key).signOperation(cancel);
  expect(listFormerIds(transaction)).toEqual([2n]);
  await client.submitTransaction(transaction);
  expect(listFormerIds(await client.openSession(key).signOperation(cancel))).toEqual([]);
});

test("a confirmed renaming, a later post-dated one and that of another grant are not stated", async () => {
  const session = client.openSession(key);
  await session.submitOperation(buildRenaming(2n, 1n));
  await client
    .openSession(key)
    .signOperation(buildRenaming(3n, 1n), { validFrom: (Date.now() + 9000) * 1000 });
  await client
    .openSession(key, { delegation: { account: key.address, grantId: 1n } })
    .signOperation(buildRenaming(4n, 1n));
  expect(listFormerIds(await session.signOperation(cancel))).toEqual([]);
});

test("a requote with the caller's nonce has its former IDs, and the same bytes when it is signed again", async () => {
  await client.openSession(key).signOperation(buildRenaming(2n, 1n));
  const requote = { op: "batch", mode: "per_item", items: [cancel, { ...place, orderId: 3n }] };
  const options = { nonce: 1n, validFrom: Date.now() * 1000 };
  const transaction = await signUnordered(key, client.chainId, requote, options);
  expect(listFormerIds(transaction)).toEqual([2n]);
  await client.submitTransaction(transaction);
  expect((await signUnordered(key, client.chainId, requote, options)).id).toBe(transaction.id);
});

test("retries of renamings use up no former IDs", async () => {
  const [session, orderIds] = [
    client.openSession(key),
    Array.from({ length: 150 }, (_, index) => BigInt(index)),
  ];
  const signBatch = (buildItem) =>
    session.signOperation({ op: "batch", mode: "per_item", items: orderIds.map(buildItem) });
  for (let index = 0; index < 3; index++)
    await signBatch((orderId) => buildRenaming(orderId, orderId + 1000n));
  expect(listFormerIds(await signBatch((orderId) => ({ ...cancel, orderId: orderId + 1000n })))).toEqual(
    orderIds,
  );
});

test("of too many former IDs, a cancel has the oldest and the newest, and a trailing cancel the others", async () => {
  const session = client.openSession(key);
  for (let orderId = 300n; orderId > 1n; orderId--)
    await session.signOperation(buildRenaming(orderId, orderId - 1n));
  const sent = new Map();
  node.interceptTransaction = (it) => void sent.set(it.id, it);
  await client.openSession(key).submitOperation(cancel);
  const [formerIds, otherIds] = [...sent.values()].map(listFormerIds);
  expect([formerIds.length, formerIds[0], formerIds.at(-1)]).toEqual([221, 300n, 2n]);
  expect(new Set([...formerIds, ...otherIds]).size).toBe(299);
});

test("the old ID of a renaming that is ahead is refused until it has passed", async () => {
  const [session, now] = [client.openSession(key), Date.now()];
  vi.setSystemTime(now + 15_000);
  await session.signOperation(buildRenaming(2n, 1n));
  vi.setSystemTime(now);
  await session.submitOperation(cancel);
  const order = { ...place, orderId: 2n };
  await expect(session.signOperation(order)).rejects.toMatchObject({
    name: "OrderIdInUseError",
    delayMs: 15_000,
  });
  vi.setSystemTime(now + 15_000);
  await session.signOperation(order);
});

test("a confirmed post-dated order does not advance the default validFrom", async () => {
  const validFrom = Date.now() * 1000 + 2_000_000;
  const order = await client.openSession(key).signOperation(place, { validFrom });
  vi.setSystemTime(validFrom / 1000);
  expect((await client.submitTransaction(order)).status).toBe("confirmed");
  expect((await client.openSession(key).signOperation(cancel)).validFrom).toBe(validFrom - 5_000_000);
});

test("the retry of a renaming with its nonce reaches a repriced order", async () => {
  const signRenaming = () => signUnordered(key, client.chainId, buildRenaming(2n, 1n), { nonce: 5n });
  await signRenaming();
  const { validFrom } = await signRenaming();
  const { payload } = await client.openSession(key).signOperation(cancel);
  expect(payload.formerIds.at(-1).signedBefore).toBe(validFrom);
});
