// Measures the HTTP interfaces of one node: node scripts/benchmark-http.mjs URL PAYER_KEY_FILE PAYEE [CALL_COUNT]

import { setTimeout as sleep } from "node:timers/promises";
import { callMethod, readKeyFile, settlePayment, signPayment } from "../examples/payment.mjs";

const [url, keyPath, to, callCount = 5000] = process.argv.slice(2);
const { chainId } = await callMethod(url, "getStatus");
const key = readKeyFile(keyPath);
const signPayments = (length) => Array.from({ length }, () => signPayment({ key, chainId, to, amount: 1n, lifetimeMs: 50_000 }));

/** Returns the elapsed time of `run`, and the CPU time that the node has used meanwhile. */
async function measureTimes(run) {
  const readCpuMs = async () => (await callMethod(url, "getStatus")).cpuSeconds * 1000;
  const [startCpuMs, startMs] = [await readCpuMs(), performance.now()];
  await run();
  return { elapsedMs: performance.now() - startMs, cpuMs: (await readCpuMs()) - startCpuMs };
}

async function sendBatch(transactions) {
  const method = "sendTransactionAndWait";
  const body = JSON.stringify(transactions.map((transaction, id) => ({ jsonrpc: "2.0", id, method, params: { transaction } })));
  const response = await fetch(url, { method: "POST", headers: { "Content-Type": "application/json" }, body });
  const failure = (await response.json()).find(({ result }) => result?.status !== "confirmed");
  if (failure) throw new Error(JSON.stringify(failure));
}

const sendConcurrently = (transactions) => Promise.all(transactions.map((item) => settlePayment([url], item)));
for (const [label, count, send] of [
  ["one payment", 1, sendConcurrently],
  ["a batch of 10", 10, sendBatch],
  ["100 concurrent payments", 100, sendConcurrently],
]) {
  const transactions = signPayments(count);
  console.log(`${label}: ${(await measureTimes(() => send(transactions))).elapsedMs.toFixed()} ms`);
}

if (callCount > 0) {
  const idle = await measureTimes(() => sleep(3000));
  for (const callerCount of [1, 32]) {
    const transactions = signPayments(callCount).values();
    const sendRemaining = async () => {
      for (const transaction of transactions) await callMethod(url, "sendTransaction", { transaction });
    };
    const busy = await measureTimes(() => Promise.all(Array.from({ length: callerCount }, sendRemaining)));
    const formatCost = (cpuMs) => ((cpuMs * 1000) / callCount).toFixed();
    console.log(
      `sendTransaction, ${callerCount} at a time: ${((callCount * 1000) / busy.elapsedMs).toFixed()} calls/s,`,
      `${formatCost(busy.cpuMs)} µs of CPU time,`,
      `${formatCost(busy.cpuMs - (idle.cpuMs * busy.elapsedMs) / idle.elapsedMs)} µs above an idle node`,
    );
  }
}
