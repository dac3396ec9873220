// Executes the commands on standard input with the TypeScript package, and records each result.
import { appendFileSync, readFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { Client, SigningKey, Transaction } from "../../typescript/dist/index.js";

const [directory, clockOffset, ...endpointLists] = process.argv.slice(2);
const genesis = JSON.parse(readFileSync(`${directory}/genesis/genesis.json`, "utf8"));
const clients = endpointLists.map((list) => new Client({ genesis, endpoints: list.split(",") }));
const readTime = () => (performance.timeOrigin + performance.now()) / 1000 - Number(clockOffset);
const sleepFor = (seconds) => new Promise((resolve) => setTimeout(resolve, seconds * 1000));
const encodeValue = (_, value) =>
  typeof value === "bigint" ? Number(value) : value === undefined ? null : value;
const recordEvent = (event) =>
  appendFileSync(
    `${directory}/client-typescript-results.jsonl`,
    `${JSON.stringify({ end: readTime(), ...event }, encodeValue)}\n`,
  );
const BIGINT_FIELDS = [
  "amount",
  "orderId",
  "newOrderId",
  "price",
  "quantity",
  "fromOrderId",
  "deadline",
  "limit",
  "grantId",
];
const decodeValue = (key, value) =>
  value === null
    ? key === "deadline"
      ? null
      : undefined
    : BIGINT_FIELDS.includes(key)
      ? BigInt(value)
      : value;
const [sessions, pending, controller] = [new Map(), new Set(), new AbortController()];
let sequence = 0;

async function submitTransaction(client, transaction, mode) {
  const start = readTime();
  const outcome = await (mode === "resolve"
    ? clients[client].resolveTransaction(transaction)
    : clients[client].submitTransaction(transaction));
  const { status, header, index, receipt, error } = outcome;
  recordEvent({
    kind: "outcome",
    client: `typescript-${client}`,
    id: transaction.id,
    mode,
    start,
    status,
    height: header?.height,
    index,
    receipt,
    error: error && `${error.kind ?? error.name}: ${error.message}`,
  });
  return status;
}

async function runSubmission({ signer, operation, sponsor, delegation, lifetime, delay, retry }) {
  const client = signer % clients.length;
  if (!sessions.has(signer))
    sessions.set(
      signer,
      SigningKey.deriveTestAccount(signer).then((key) =>
        clients[client].openSession(key, { sponsor, delegation }),
      ),
    );
  const [session, number] = [await sessions.get(signer), sequence++];
  const transaction = await session.signOperation(operation, { lifetimeMs: lifetime * 1000 });
  recordEvent({
    kind: "signed",
    client: "typescript",
    id: transaction.id,
    bytes: transaction.toBase64(),
    sequence: number,
    isOrdered: true,
  });
  if (delay) await sleepFor(delay);
  const status = await submitTransaction(client, transaction, delay ? "delayed" : "first");
  if (retry === "resolve")
    await submitTransaction(1 - client, Transaction.fromBase64(transaction.toBase64()), retry);
  else if (retry && status !== "expired") await submitTransaction(client, transaction, "resubmit");
}

async function runSchedule({ signer, items, order }) {
  const client = signer % clients.length;
  const [session, signed] = [clients[client].openSession(await SigningKey.deriveTestAccount(signer)), []];
  for (const { operation, validFrom, lifetime } of items) {
    signed.push(await session.signOperation(operation, { validFrom, lifetimeMs: lifetime * 1000 }));
    recordEvent({
      kind: "signed",
      client: "typescript",
      id: signed.at(-1).id,
      bytes: signed.at(-1).toBase64(),
      sequence: 0,
      isOrdered: false,
    });
  }
  await Promise.all(order.map((index) => submitTransaction(client, signed[index], "scheduled")));
}

const convertEntry = ({ confirmation, charges }) => [
  confirmation.header.height,
  confirmation.index,
  confirmation.transactionId,
  charges.fee,
  charges.deposit,
  charges.refund,
];
const listEnds = (updates) =>
  updates.flatMap(({ header, market, orderEnds }) =>
    orderEnds.map((end) => [header.height, market, end.orderId, end.reason, end.remainingQuantity]),
  );
const convertBook = (book) =>
  ["bids", "asks"].map((side) => book[side].map((level) => [level.price, level.quantity, level.orderCount]));
const convertTrade = (trade) => [
  trade.transactionIndex,
  trade.taker,
  trade.takerOrderId,
  trade.maker,
  trade.makerOrderId,
  trade.price,
  trade.quantity,
  trade.makerRemainingQuantity,
];

async function runRead({
  client: clientIndex,
  topic,
  subject,
  sponsor,
  fromHeight,
  toHeight,
  orderId,
  id,
  time,
}) {
  const [client, start] = [clients[clientIndex], readTime()];
  const event = {
    kind: "read",
    client: `typescript-${clientIndex}`,
    topic,
    subject,
    sponsor,
    fromHeight,
    toHeight,
    orderId,
    id,
    time,
    start,
    minHeight: client.highestHeight,
  };
  try {
    if (topic === "height_at_time")
      return recordEvent({ ...event, value: (await client.getHeightAtTime(time)).value });
    if (topic === "details") {
      const it = await client.getTransaction(id);
      return recordEvent({
        ...event,
        value: it
          ? [
              it.confirmation.header.height,
              it.confirmation.index,
              it.payer,
              it.charges.fee,
              it.charges.deposit,
              it.charges.refund,
              it.confirmation.receipt,
            ]
          : "unknown",
      });
    }
    if (topic === "history" || topic === "order_history") {
      const items = [];
      for await (const item of client[topic === "history" ? "getAccountHistory" : "getOrderHistory"](
        subject,
        { fromHeight, toHeight, pageSize: Math.random() < 0.5 ? 3 : 100 },
      ))
        items.push(item);
      return recordEvent({
        ...event,
        height: toHeight,
        value: topic === "history" ? items.map(convertEntry) : listEnds(items),
      });
    }
    const [answer, convertValue] = {
      account: () => [
        client.getBalances(subject),
        (value) => value.map((it) => [it.asset, it.free, it.held]),
      ],
      book: () => [client.getOrderBook(subject, 100), convertBook],
      orders: () => [
        client.getOpenOrders(subject),
        (value) => value.map((it) => [it.orderId, it.market, it.side, it.price, it.quantity, it.timeInForce]),
      ],
      allowance: () => [
        client.getAllowance(subject, sponsor),
        (value) => value && [value.limit, value.fees, value.deposits],
      ],
      order: () => [
        client.getOrder(subject, orderId),
        (it) => it && [it.orderId, it.market, it.side, it.price, it.quantity, it.timeInForce],
      ],
      deadline: () => [client.getCancelDeadline(subject), (value) => value],
    }[topic]();
    const { header, value } = await answer;
    recordEvent({ ...event, height: header.height, value: convertValue(value) });
  } catch (error) {
    recordEvent({ ...event, error: `${error.kind ?? error.name}: ${error.message}` });
  }
}

async function runStream({ client: clientIndex, topic, subject, fromHeight, seconds, stream }) {
  const [client, signal] = [
    clients[clientIndex],
    AbortSignal.any([controller.signal, AbortSignal.timeout(Math.ceil(seconds * 1000))]),
  ];
  const event = { client: `typescript-${clientIndex}`, topic, subject, fromHeight, stream };
  const options = { fromHeight, signal };
  const [openStream, convertValue] = {
    history: [() => client.subscribeAccount(subject, options), (value) => value.map(convertEntry)],
    order_history: [() => client.subscribeOrders(subject, options), listEnds],
    trades: [() => client.subscribeMarket(subject, options), (value) => value.trades.map(convertTrade)],
    book: [() => client.subscribeBook(subject, { signal }), convertBook],
    fees: [
      () => client.subscribeFees(options),
      (value) => value.map((it) => [it.account, it.asset, it.amount]),
    ],
  }[topic];
  try {
    for await (const { header, value } of await openStream())
      recordEvent({ kind: "update", ...event, height: header.height, value: convertValue(value) });
  } catch (error) {
    recordEvent({ kind: "stream_error", ...event, error: `${error.kind ?? error.name}: ${error.message}` });
  }
}

for await (const line of createInterface({ input: process.stdin })) {
  const [command, start] = [JSON.parse(line, decodeValue), readTime()];
  const task = { submit: runSubmission, read: runRead, stream: runStream, schedule: runSchedule }
    [command.command](command)
    .catch((error) =>
      recordEvent({
        kind: error.name === "UnverifiedClockError" ? "signing_refused" : "client_error",
        start,
        error: error.stack,
      }),
    );
  pending.add(task);
  void task.finally(() => pending.delete(task));
}
controller.abort();
await Promise.race([Promise.all(pending), sleepFor(75)]);
process.exit(0);
