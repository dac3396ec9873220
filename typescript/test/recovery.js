/**
 * Measures how soon a client on a link with 30% to spare returns to normal service after a pause.
 *
 * A proxy adds the round trips of four regions to four validators, and limits the client's total receive rate. It counts a
 * certified header as that of 67 signers. The client, in a process of its own, reads and pays in an open loop.
 * A second is normal if 99% of the reads that were due in it succeed within 500 ms, and 99% of the payments within 1 s.
 */

import { fork } from "node:child_process";
import { once } from "node:events";
import { setTimeout as sleepFor } from "node:timers/promises";
import { parseArgs } from "node:util";
import WebSocket, { WebSocketServer } from "ws";
import { Localnet } from "./support/localnet.js";

const { values: options } = parseArgs({
  options: {
    /** `client`, `link`, `node` (the nearest one) or `none`. */
    pause: { type: "string", default: "client" },
    "pause-seconds": { type: "string", default: "3" },
    "read-rate": { type: "string", default: "400" },
    verbose: { type: "boolean" },
    /** The entry point of the package to measure. */
    library: { type: "string", default: "../dist/index.js" },
  },
});
const ROUND_TRIPS_MS = [3, 64, 92, 148];
const CERTIFIED_HEADER_BYTES = 6300;
const LINK_RATE_FACTOR = 1.3;
const PAYMENT_RATE = 50;
const MAX_QUEUED_BYTES = 64 << 10;
const MAX_LATENCIES_MS = { read: 500, payment: 1000 };
const MAX_RECOVERY_SECONDS = 10;
const [CALIBRATION_START, CALIBRATION_END, PAUSE_START] = [3, 7, 12];
const PAUSE_END = PAUSE_START + Number(options["pause-seconds"]);
const DURATION_SECONDS = PAUSE_END + 16;

async function runClient({ genesis, endpoints, startTime }) {
  const { Client, SigningKey } = await import(options.library);
  const client = new Client({ genesis, endpoints });
  const key = await SigningKey.deriveTestAccount(1);
  const session = client.openSession(key);
  const payment = { op: "transfer", to: key.address, asset: 0, amount: 1n };
  const results = [];
  const offerLoad = async (kind, rate, request) => {
    for (let index = 0; index < rate * DURATION_SECONDS; index++) {
      const dueTime = startTime + (1000 * index) / rate;
      if (dueTime > Date.now()) await sleepFor(dueTime - Date.now());
      const result = { kind, second: Math.floor(index / rate), latencyMs: Infinity };
      results.push(result);
      request().then(
        (isSuccess) => isSuccess && Object.assign(result, { latencyMs: Date.now() - dueTime }),
        () => {},
      );
    }
  };
  await Promise.all([
    offerLoad("read", Number(options["read-rate"]), () => client.getBalances(key.address)),
    offerLoad(
      "payment",
      PAYMENT_RATE,
      async () => (await session.submitOperation(payment)).status === "confirmed",
    ),
  ]);
  await sleepFor(2000);
  process.send(results, () => process.exit());
}

/** Serves the queues of all connections in round-robin order. A closed connection loses its queue. */
class Link {
  bytesPerMs = Infinity;
  /** By second. */
  counters = Array.from({ length: DURATION_SECONDS + 10 }, () => ({
    bytes: 0,
    readBytes: 0,
    readCalls: 0,
    remoteCalls: 0,
    remoteBytes: 0,
  }));
  #connections = [];
  #idleAt = 0;

  constructor(startTime) {
    this.startTime = startTime;
    setInterval(() => this.#transmitMessages(), 1).unref();
  }

  get counter() {
    return this.counters[Math.max(0, Math.floor((Date.now() - this.startTime) / 1000))];
  }

  pauseLink(durationMs) {
    this.#idleAt = performance.now() + durationMs;
  }

  async startProxy(endpoint, index) {
    const server = new WebSocketServer({ host: "127.0.0.1", port: 0 }).on("connection", (socket, { url }) => {
      const upstream = new WebSocket(`ws://${endpoint}${url}`).on("error", () => socket.terminate());
      const opening = new Promise((resolve) => upstream.on("open", resolve));
      const connection = { socket, upstream, delayMs: ROUND_TRIPS_MS[index] / 2, queue: [], queuedBytes: 0 };
      const readIds = new Set();
      this.#connections.push(connection);
      socket.on("message", (data) => {
        const { id, method } = JSON.parse(data);
        if (method === "getAccount") {
          readIds.add(id);
          this.counter.readCalls++;
          if (index > 0) this.counter.remoteCalls++;
        }
        setTimeout(() => opening.then(() => upstream.send(String(data))), connection.delayMs);
      });
      socket.on("close", () => {
        upstream.terminate();
        this.#connections = this.#connections.filter((other) => other !== connection);
      });
      upstream.on("message", (data) => {
        const text = String(data);
        const size = text.replaceAll(
          /(?<="certifiedHeader":")[^"]+/g,
          "x".repeat(CERTIFIED_HEADER_BYTES),
        ).length;
        const { id, method } = JSON.parse(text);
        connection.queue.push({ text, size, isRead: readIds.delete(id) || method === "certificate" });
        connection.queuedBytes += size;
        if (connection.queuedBytes > MAX_QUEUED_BYTES) upstream.pause();
      });
    });
    await once(server, "listening");
    return `127.0.0.1:${server.address().port}`;
  }

  #transmitMessages() {
    // Unused capacity is kept only for the jitter of this timer.
    this.#idleAt = Math.max(this.#idleAt, performance.now() - 10);
    while (this.#idleAt <= performance.now()) {
      const index = this.#connections.findIndex(({ queue }) => queue.length > 0);
      if (index < 0) return;
      const [connection] = this.#connections.splice(index, 1);
      this.#connections.push(connection);
      const { text, size, isRead } = connection.queue.shift();
      connection.queuedBytes -= size;
      if (connection.queuedBytes <= MAX_QUEUED_BYTES) connection.upstream.resume();
      this.#idleAt += size / this.bytesPerMs;
      this.counter.bytes += size;
      if (connection.delayMs > ROUND_TRIPS_MS[0]) this.counter.remoteBytes += size;
      if (isRead) this.counter.readBytes += size;
      setTimeout(() => connection.socket.send(text), connection.delayMs);
    }
  }

  sumCounter(name, start, end) {
    return this.counters.slice(start, end).reduce((sum, counter) => sum + counter[name], 0);
  }
}

function listLatencies(results, kind, start, end) {
  const selected = results.filter((it) => it.kind === kind && it.second >= start && it.second < end);
  return selected.map(({ latencyMs }) => latencyMs ?? Infinity).sort((left, right) => left - right || 0);
}

const getPercentile = (latencies, rank) => latencies[Math.ceil((latencies.length * rank) / 100) - 1];

function printPeriod(name, results, link, start, end) {
  const [reads, payments] = ["read", "payment"].map((kind) => listLatencies(results, kind, start, end));
  const formatLatencies = (latencies) =>
    `${latencies.filter(Number.isFinite).length}/${latencies.length}, ${getPercentile(latencies, 50)} / ${getPercentile(latencies, 99)} ms`;
  const [bytes, readBytes, readCalls, remoteCalls] = ["bytes", "readBytes", "readCalls", "remoteCalls"].map(
    (it) => link.sumCounter(it, start, end),
  );
  console.log(
    `${name}: ${((bytes * 8e-6) / (end - start)).toFixed(1)} Mbit/s (${Math.round((100 * link.sumCounter("remoteBytes", start, end)) / bytes)}% remote); reads ${formatLatencies(reads)}, ${readCalls} calls ` +
      `(${remoteCalls} remote) of ${Math.round(readBytes / readCalls)} B; payments ${formatLatencies(payments)}`,
  );
}

async function measureRecovery(localnet) {
  const startTime = Date.now() + 2000;
  const waitForSecond = (second) => sleepFor(startTime + 1000 * second - Date.now());
  const link = new Link(startTime);
  const endpoints = await Promise.all(
    localnet.endpoints.slice(0, 4).map((it, index) => link.startProxy(it, index)),
  );
  const child = fork(import.meta.filename, process.argv.slice(2));
  localnet.addCleanup(() => child.kill("SIGKILL"));
  child.send({ genesis: localnet.genesis, endpoints, startTime });
  const report = once(child, "message");
  await waitForSecond(CALIBRATION_END);
  const calibrationBytes = link.sumCounter("bytes", CALIBRATION_START, CALIBRATION_END);
  link.bytesPerMs = (LINK_RATE_FACTOR * calibrationBytes) / (CALIBRATION_END - CALIBRATION_START) / 1000;
  await waitForSecond(PAUSE_START);
  const processId = { client: child.pid, node: localnet.processIds[0] }[options.pause];
  if (options.pause === "link") link.pauseLink(1000 * (PAUSE_END - PAUSE_START));
  if (processId) process.kill(processId, "SIGSTOP");
  await waitForSecond(PAUSE_END);
  if (processId) process.kill(processId, "SIGCONT");
  const [results] = await report;

  const isNormal = (second) =>
    Object.entries(MAX_LATENCIES_MS).every(
      ([kind, maxMs]) => getPercentile(listLatencies(results, kind, second, second + 1), 99) <= maxMs,
    );
  let recoverySecond = DURATION_SECONDS;
  while (recoverySecond > PAUSE_END && isNormal(recoverySecond - 1)) recoverySecond--;
  console.log(`link: ${(link.bytesPerMs * 8e-3).toFixed(1)} Mbit/s`);
  for (let second = 0; options.verbose && second < DURATION_SECONDS; second++)
    printPeriod(`second ${second}`, results, link, second, second + 1);
  printPeriod("before", results, link, CALIBRATION_END, PAUSE_START - 1);
  printPeriod("pause and 10 s", results, link, PAUSE_START, PAUSE_END + MAX_RECOVERY_SECONDS);
  printPeriod("afterwards", results, link, PAUSE_END + MAX_RECOVERY_SECONDS, DURATION_SECONDS);
  console.log(
    `normal service after ${recoverySecond < DURATION_SECONDS ? "" : "over "}${recoverySecond - PAUSE_END} s`,
  );
  return recoverySecond - PAUSE_END <= MAX_RECOVERY_SECONDS;
}

if (process.send) await runClient((await once(process, "message"))[0]);
else {
  if (!["client", "link", "node", "none"].includes(options.pause))
    throw new TypeError(`--pause must be client, link, node or none, found ${options.pause}`);
  const localnet = await Localnet.startCluster();
  const hasRecovered = await measureRecovery(localnet).finally(() => localnet.stopCluster());
  process.exit(hasRecovered ? 0 : 1);
}
