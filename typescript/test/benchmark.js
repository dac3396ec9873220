/** Prints the time to verify a certificate of 67 signatures, and the latency of payments at fixed rates. */

import { setTimeout as sleepFor } from "node:timers/promises";
import { SigningKey } from "../dist/index.js";
import { Reader } from "../dist/reader.js";
import { buildTransfer } from "./support/helpers.js";
import { Localnet } from "./support/localnet.js";
import { MockChain } from "./support/mock-chain.js";

const RATES = [2000, 5000];
const DURATION_SECONDS = 10;

function formatPercentiles(durations) {
  const sorted = durations.toSorted((left, right) => left - right);
  return [50, 99]
    .map((rank) => `p${rank} ${sorted[Math.floor((sorted.length * rank) / 100)].toFixed(1)} ms`)
    .join(", ");
}

async function measureCertificates() {
  const chain = new MockChain(100);
  const { verifier } = new Reader({ genesis: chain.genesis, endpoints: [] });
  const durations = [];
  for (let index = 0; index < 200; index++) {
    const { answer } = chain.commitBlock();
    const startedAt = performance.now();
    await verifier.verifyHeader(answer, { name: "benchmark" });
    durations.push(performance.now() - startedAt);
  }
  console.log(
    `certificate of 67 signatures: first ${durations[0].toFixed(1)} ms, ${formatPercentiles(durations)}`,
  );
}

/** The load is open loop: each latency counts from the time at which its payment was due to be signed. */
async function measurePayments(client, rate) {
  const [payer, payee] = await Promise.all([0, 1].map((index) => SigningKey.deriveTestAccount(index)));
  const session = client.openSession(payer);
  const [startedAt, startUsage] = [performance.now(), process.cpuUsage()];
  const payments = [];
  while (payments.length < rate * DURATION_SECONDS) {
    const dueAt = startedAt + (1000 * payments.length) / rate;
    if (dueAt > performance.now() || payments.length % 100 === 0) await sleepFor(1);
    payments.push(
      session
        .submitOperation(buildTransfer(payee))
        .then((outcome) => ({ outcome, latency: performance.now() - dueAt })),
    );
  }
  const results = await Promise.all(payments);
  const { user, system } = process.cpuUsage(startUsage);
  const paidCount = results.filter(
    ({ outcome }) => outcome.status === "confirmed" && !outcome.failureReason,
  ).length;
  const latencies = formatPercentiles(results.map(({ latency }) => latency));
  console.log(
    `${rate} tx/s: ${paidCount} of ${results.length} paid, ${latencies}, ${Math.round((user + system) / results.length)} µs of CPU time each`,
  );
}

await measureCertificates();
const localnet = await Localnet.startCluster();
try {
  for (const rate of RATES) await measurePayments(localnet.createClient(), rate);
} finally {
  await localnet.stopCluster();
}
