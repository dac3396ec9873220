/** Every operation, read and stream on real nodes with fees. The tests share one chain, and run in order. */

import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { afterAll, beforeAll, expect, test } from "vitest";
import { SigningKey } from "../../dist/index.js";
import { buildTransfer, collectItems, collectUpdates } from "../support/helpers.js";
import { Localnet, settleTransaction } from "../support/localnet.js";

const [bank, maker, taker, quoter] = await Promise.all(
  [1, 2, 3, 4].map((index) => SigningKey.deriveTestAccount(index)),
);
const [user, tradeKey] = await Promise.all([1, 2].map((index) => SigningKey.deriveTestAccount(index, 99n)));
const OPTIONS = { requestTimeoutMs: 20_000 };

let localnet, client, units, asset, market;

beforeAll(async () => {
  localnet = await Localnet.startCluster("--fee", 1, "--followers", 1);
  client = localnet.createClient({
    ...OPTIONS,
    endpoints: [...localnet.followerEndpoints, ...localnet.endpoints],
  });
  await localnet.commitChange(
    ...["parameters", "--asset", `id=0,symbol=USDC,decimals=6,issuer=${bank.address}`],
    ...[
      "--asset",
      `symbol=BTC,decimals=8,issuer=${bank.address}`,
      "--block-interval",
      "100ms",
      "--max-account-orders",
      "5000",
    ],
    ...["--market", "asset=BTC,tick=0.10 USDC,lot=0.00001 BTC,maker_fee_ppm=-100,taker_fee_ppm=500"],
  );
  client.raiseHighestHeight((await localnet.createClient(OPTIONS).getValidators()).firstHeight);
  units = await client.getUnits();
  [{ asset }, { market }] = [units.findAsset("BTC"), units.findMarket("BTC")];
});
afterAll(() => localnet?.stopCluster());

/** Executes `operations` in one session, and returns the last confirmation. */
async function executeOperations(key, operations, options) {
  const session = client.openSession(key, options);
  const transactions = await Promise.all(
    operations.map((operation) => session.signOperation(operation, { lifetimeMs: 115_000 })),
  );
  const outcomes = await Promise.all(
    transactions.map((transaction) => settleTransaction(client, transaction)),
  );
  expect(outcomes.map(({ status, failureReason }) => failureReason ?? status)).toEqual(
    operations.map(() => "confirmed"),
  );
  return outcomes.at(-1);
}

const buildMint = (key, text) => ({ op: "mint", to: key.address, ...units.parseAmount(text) });
const buildPlace = (orderId, side, price, quantity) => ({
  op: "place",
  market,
  orderId,
  side,
  price: units.parsePrice(market, price),
  quantity: units.parseQuantity(market, quantity),
});
const listValues = async (stream, height) =>
  (await collectUpdates(stream, height)).flatMap(({ value }) => value);

test("the parameters equal those of the command line", async () => {
  const { stdout } = await localnet.runCommand("query", "parameters", "--json");
  const { value } = await client.getParameters();
  const expected = JSON.parse(stdout, (_, item) => (typeof item === "number" ? String(item) : item));
  const actual = JSON.parse(
    JSON.stringify(value, (_, item) => (["number", "bigint"].includes(typeof item) ? String(item) : item)),
  );
  expect(expected.value ?? expected).toMatchObject(actual);
  await expect(client.getOrderBook(market + 1)).rejects.toThrow("is not listed");
});

test("a sponsored trade shows in receipts, reads, streams and histories", async () => {
  const streams = {
    account: await client.subscribeAccount(bank.address),
    orders: await client.subscribeOrders(maker.address),
    market: await client.subscribeMarket(market),
    fees: await client.subscribeFees(),
  };
  const grant = { op: "grant_allowance", account: user.address, limit: 10_000n };
  await executeOperations(bank, [buildMint(user, "0.5 BTC"), buildMint(maker, "100000 USDC"), grant]);
  await executeOperations(maker, [buildPlace(1n, "buy", "65000.10 USDC", "1 BTC")]);
  const sale = { ...buildPlace(1n, "sell", "65000 USDC", "0.2 BTC"), timeInForce: "fok" };
  const sold = await executeOperations(user, [sale], { sponsor: bank.address });

  const [fill] = sold.receipt.fills;
  expect([units.formatPrice(market, fill.price), units.formatAmount(0, fill.takerFee)]).toEqual([
    "65000.1 USDC",
    "6.50001 USDC",
  ]);
  const balances = (await client.getBalances(user.address)).value;
  expect(balances.map((balance) => units.formatAmount(balance.asset, balance.free))).toEqual([
    "12993.51999 USDC",
    "0.3 BTC",
  ]);
  expect((await client.getAllowance(user.address, bank.address)).value).toEqual({
    limit: 10_000n,
    fees: 1n,
    deposits: 0n,
  });
  expect((await client.getOrder(maker.address, 1n)).value).toMatchObject({
    market,
    side: "buy",
    quantity: 80_000_000n,
  });
  expect((await client.getOrderBook(market)).value.bids).toEqual([
    { price: fill.price, quantity: 80_000_000n, orderCount: 1 },
  ]);
  expect(await client.getTransaction(sold.transactionId)).toMatchObject({
    confirmation: sold,
    transaction: { signer: user.address },
    payer: bank.address,
    charges: { fee: 1n },
  });
  expect((await client.getHeightAtTime(sold.header.time - 1)).value).toBe(sold.header.height - 1);

  await executeOperations(maker, [{ op: "cancel", market, orderId: 1n }]);
  const cleanup = [
    buildMint(bank, "1 BTC"),
    { op: "burn", asset, amount: 5n },
    { op: "revoke_allowance", account: user.address },
  ];
  const { height } = (await executeOperations(bank, cleanup)).header;
  expect((await client.getOrder(maker.address, 1n)).value).toBeUndefined();

  const entries = await listValues(streams.account, height);
  const operations = entries.map(({ transaction }) => transaction.payload.operation.op);
  expect(operations).toEqual([
    "mint",
    "mint",
    "grant_allowance",
    "place",
    "mint",
    "burn",
    "revoke_allowance",
  ]);
  expect(entries.map(({ charges }) => charges.fee)).toEqual(operations.map(() => 1n));
  expect(await collectItems(client.getAccountHistory(bank.address, { pageSize: 2 }))).toEqual(
    entries.toReversed(),
  );
  const range = { fromHeight: sold.header.height, toHeight: sold.header.height };
  expect(await collectItems(client.getAccountHistory(bank.address, range))).toEqual([entries[3]]);

  const updates = await listValues(streams.orders, height);
  expect(updates).toMatchObject([
    { market, trades: [fill], orderEnds: [] },
    { trades: [], orderEnds: [{ orderId: 1n, reason: "cancelled" }] },
  ]);
  expect(await collectItems(client.getOrderHistory(maker.address, { pageSize: 1 }))).toEqual(
    updates.toReversed(),
  );
  expect((await listValues(streams.market, height)).flatMap(({ trades }) => trades)).toMatchObject([fill]);
  const income = (await listValues(streams.fees, height)).reduce((sum, { amount }) => sum + amount, 0n);
  expect(income).toBe(9n + fill.takerFee - fill.makerRebate);
});

test("a trade key manages the orders of its account", async () => {
  await executeOperations(bank, [buildMint(taker, "2 BTC")]);
  const { grantId } = (await executeOperations(taker, [{ op: "grant_key", key: tradeKey.address }])).receipt;
  expect((await client.getTradeKeys(taker.address)).value).toEqual([{ key: tradeKey.address, grantId }]);
  const options = { delegation: { account: taker.address, grantId } };
  const ask = buildPlace(7n, "sell", "70000 USDC", "1 BTC");
  const operations = [
    { op: "batch", mode: "all_or_nothing", items: [{ op: "schedule_cancel", deadline: 2n ** 63n }, ask] },
    { op: "replace", market, orderId: 7n, price: 2n * ask.price, quantity: ask.quantity },
    { op: "reduce", market, orderId: 7n, quantity: 1000n },
  ];
  await executeOperations(tradeKey, operations, options);
  expect((await client.getOpenOrders(taker.address)).value).toMatchObject([
    { orderId: 7n, price: 2n * ask.price, quantity: 1000n },
  ]);
  expect((await client.getCancelDeadline(taker.address)).value).toBe(2n ** 63n);
  expect((await executeOperations(tradeKey, [{ op: "cancel_all" }], options)).receipt).toMatchObject({
    orderCount: 1,
  });
  await executeOperations(taker, [{ op: "revoke_key", key: tradeKey.address }]);
  expect(await collectItems(client.getAccountHistory(taker.address))).toHaveLength(7);
});

test("a failed operation is confirmed, and an unpaid one is not", async () => {
  const overdraft = await client.openSession(taker).signOperation(buildTransfer(bank, 2n ** 63n));
  expect((await settleTransaction(client, overdraft)).failureReason).toBe("insufficient_balance");
  const { status } = await client
    .openSession(tradeKey)
    .submitOperation(buildTransfer(bank), { lifetimeMs: 10_000 });
  expect(["refused", "expired"]).toContain(status);
});

test("the local book of a deep market equals the chain's, also after its known levels are gone", async () => {
  const bids = Array.from({ length: 1100 }, (_, index) =>
    buildPlace(BigInt(index), "buy", `${index + 1} USDC`, "0.00001 BTC"),
  );
  await executeOperations(bank, [buildMint(quoter, "1000 USDC")]);
  await executeOperations(
    quoter,
    [0, 220, 440, 660, 880].map((start) => ({
      op: "batch",
      mode: "all_or_nothing",
      items: bids.slice(start, start + 220),
    })),
  );
  const stream = await client.subscribeBook(market);
  expect((await stream.next()).value.value).toMatchObject({ bids: { length: 1000 }, hasMoreBids: true });
  for (const [fromOrderId, levelCount] of [
    [1000n, 900],
    [300n, 300],
  ]) {
    const { height } = (await executeOperations(quoter, [{ op: "cancel_all", fromOrderId }])).header;
    let update;
    do update = (await stream.next()).value;
    while (update.header.height < height);
    expect(update.value).toEqual((await client.getOrderBook(market, levelCount)).value);
  }
  await stream.return();
});

test("the history of a retired validator set is proven, from the genesis and from a checkpoint", async () => {
  const history = await collectItems(client.getAccountHistory(user.address));
  await localnet.commitChange(
    "validators",
    ...[1, 2, 3].flatMap((index) => ["--remove", `validator-${index}`]),
  );
  const { height } = (await executeOperations(bank, [buildTransfer(maker)])).header;
  expect(await client.getValidators()).toMatchObject({ epoch: 2, validators: { length: 1 } });
  expect(await collectItems(client.getAccountHistory(user.address))).toEqual(history);

  const checkpointFile = join(localnet.directory, "checkpoint.json");
  await localnet.runCommand("validators", "list", "--save-checkpoint", checkpointFile);
  const newClient = localnet.createClient({
    ...OPTIONS,
    checkpoint: JSON.parse(await readFile(checkpointFile)),
  });
  expect(await collectItems(newClient.getAccountHistory(user.address))).toEqual(history);
  expect(await collectUpdates(newClient.subscribeBlocks({ fromHeight: 1 }), height)).toHaveLength(height);
});

test("a sponsored cancel states the refund of the deposit that its account has paid", async () => {
  const owner = await SigningKey.deriveTestAccount(5);
  await executeOperations(bank, [{ op: "grant_allowance", account: owner.address, limit: 10n }]);
  const order = { market: 0, orderId: 1n };
  await executeOperations(owner, [{ op: "place", ...order, side: "buy", price: 1n, quantity: 1n }]);
  await executeOperations(owner, [{ op: "cancel", ...order }], { sponsor: bank.address });
  const [cancel, place] = await collectItems(client.getAccountHistory(owner.address));
  expect(place.charges.deposit).toBeGreaterThan(0n);
  expect(cancel.charges).toEqual({ fee: 0n, deposit: 0n, refund: place.charges.deposit });
});

test("a caller's edit of a book does not reach the later ones", async () => {
  const bid = { op: "place", market: 1, orderId: 1n, side: "buy", price: 1n, quantity: 10n };
  await executeOperations(await SigningKey.deriveTestAccount(6), [bid]);
  const books = await client.subscribeBook(1);
  for (let index = 0; index < 3; index++) {
    const [level] = (await books.next()).value.value.bids;
    expect(level.quantity).toBe(10n);
    level.quantity++;
  }
  await books.return();
});
