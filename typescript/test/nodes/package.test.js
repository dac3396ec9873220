/** The output of `npm pack` in a new project: in Node.js, and in Chromium through deploy/haproxy.cfg. */

import { createHash, X509Certificate } from "node:crypto";
import { once } from "node:events";
import { mkdir, readFile, writeFile } from "node:fs/promises";
import { createServer } from "node:http";
import { join } from "node:path";
import { build } from "esbuild";
import { chromium } from "playwright-core";
import { afterAll, beforeAll, expect, test } from "vitest";
import { waitUntil } from "../support/helpers.js";
import { Localnet, REPOSITORY, reservePortRange, runProgram, startProcess } from "../support/localnet.js";

const AUTHORIZATION = "Bearer a+b/c=";
const PACKAGE_DIRECTORY = join(REPOSITORY, "typescript");

let localnet, projectDirectory, proxy;

beforeAll(async () => {
  localnet = await Localnet.startCluster();
  projectDirectory = join(localnet.directory, "project");
  await mkdir(projectDirectory);
  [proxy] = await Promise.all([startProxy(), installPackage()]);
});
afterAll(() => localnet?.stopCluster());

const runInProject = (program, ...args) =>
  runProgram(program, args, { cwd: projectDirectory, env: localnet.environment });

async function installPackage() {
  // The other tests use dist/, so it is not rebuilt here.
  const { stdout } = await runInProject("npm", "pack", "--ignore-scripts", "--json", PACKAGE_DIRECTORY);
  await writeFile(join(projectDirectory, "package.json"), '{"type": "module"}');
  await runInProject("npm", "install", "--prefer-offline", `./${JSON.parse(stdout)[0].filename}`);
}

async function startProxy() {
  await runInProject(
    ...[
      "openssl",
      "req",
      "-x509",
      "-newkey",
      "ec",
      "-pkeyopt",
      "ec_paramgen_curve:P-256",
      "-nodes",
      "-subj",
      "/CN=proxy",
    ],
    ...["-addext", "subjectAltName=IP:127.0.0.1", "-out", "server.pem", "-keyout", "server.pem.key"],
  );
  await writeFile(join(projectDirectory, "authorizations"), `${AUTHORIZATION}\n`);
  const port = await reservePortRange();
  const env = {
    CERTIFICATE_FILE: join(projectDirectory, "server.pem"),
    AUTHORIZATIONS_FILE: join(projectDirectory, "authorizations"),
    RPC_LISTEN_ADDRESS: `127.0.0.1:${port}`,
    RPC_ADDRESS: localnet.endpoints[0],
    FEED_LISTEN_ADDRESS: `127.0.0.1:${port + 1}`,
    FEED_ADDRESS: `127.0.0.1:${port + 2}`,
  };
  localnet.addCleanup(
    startProcess("/usr/sbin/haproxy", ["-f", join(REPOSITORY, "deploy/haproxy.cfg")], { env }).stopProcess,
  );
  const ca = await readFile(env.CERTIFICATE_FILE, "utf8");
  const options = {
    endpoints: [`https://127.0.0.1:${port}/rpc`],
    authorization: AUTHORIZATION,
    requestTimeoutMs: 20_000,
  };
  const client = localnet.createClient({ ...options, ca });
  await waitUntil(() => client.getStatus().catch(() => false));
  return { options, ca };
}

test("the example of the manual passes strict type checks and runs", async () => {
  const manual = await readFile(join(REPOSITORY, "docs/typescript.md"), "utf8");
  const source = Array.from(manual.matchAll(/```ts\n(.*?)```/gs), ([, code]) => code).join("\n");
  await writeFile(join(projectDirectory, "example.ts"), source);
  const modules = join(PACKAGE_DIRECTORY, "node_modules");
  const options = [
    "--strict",
    "--module",
    "nodenext",
    "--target",
    "es2023",
    "--typeRoots",
    join(modules, "@types"),
    "--types",
    "node",
  ];
  await runInProject(join(modules, ".bin/tsc"), ...options, "example.ts");
  expect((await runInProject("node", "example.js")).stdout).toBe(/```text\n(.*?)```/s.exec(manual)[1]);
});

test("Node.js reads through the proxy, and errors name the certificate or the status", async () => {
  const readBlock = (overrides) =>
    localnet.createClient({ ...proxy.options, ca: proxy.ca, ...overrides }).getBlock(1);
  expect((await readBlock({})).parentId).toBe(localnet.chainId);
  await expect(readBlock({ ca: undefined })).rejects.toThrow("certificate");
  await expect(readBlock({ authorization: "Bearer other" })).rejects.toThrow("401");
});

test("Node.js trusts the authorities of the system by default", async () => {
  const program = `
    import { readFileSync } from "node:fs";
    import { Client } from "jonquil";
    const genesis = JSON.parse(readFileSync(process.env.JONQUIL_GENESIS, "utf8"));
    const client = new Client({ genesis, ...${JSON.stringify(proxy.options)} });
    console.log((await client.getBlock(1)).parentId);
    client.close();`;
  await writeFile(join(projectDirectory, "system.pem"), proxy.ca);
  const command = ["SSL_CERT_FILE=system.pem", "node", "--input-type=module", "-e", program];
  expect((await runInProject("env", ...command)).stdout.trim()).toBe(localnet.chainId);
});

/** Runs in the page. */
async function payAndTrade(options) {
  const { Client, SigningKey } = globalThis.jonquil;
  const client = new Client(options);
  const [seller, buyer] = await Promise.all([0, 7].map((index) => SigningKey.deriveTestAccount(index)));
  const payee = await SigningKey.fromKeyPair(
    await crypto.subtle.generateKey("Ed25519", false, ["sign", "verify"]),
  );
  const payments = await client.subscribeAccount(payee.address);
  const order = { op: "place", market: 0, orderId: 70n, price: 9n, quantity: 3n };
  await client.openSession(seller).submitOperation({ ...order, side: "sell" });
  const session = client.openSession(buyer);
  const trade = await session.submitOperation({ ...order, side: "buy" });
  const payment = await session.submitOperation({ op: "transfer", to: payee.address, asset: 0, amount: 7n });
  for await (const { value } of payments) {
    if (value.some(({ transaction }) => transaction.id === payment.transactionId)) break;
  }
  const unauthorized = await new Client({ ...options, authorization: "Bearer other" })
    .getBlock()
    .catch(({ name }) => name);
  return {
    fills: trade.receipt.fills,
    balance: (await client.getBalance(payee.address)).value.free,
    unauthorized,
  };
}

test("Chromium pays and trades through the proxy", async () => {
  const stdin = { contents: 'export * from "jonquil";', resolveDir: projectDirectory };
  const bundle = await build({ stdin, bundle: true, minify: true, globalName: "jonquil", write: false });
  const server = createServer((_, response) => response.end("<!doctype html>")).listen(0, "127.0.0.1");
  localnet.addCleanup(() => server.close());
  await once(server, "listening");
  const publicKey = new X509Certificate(proxy.ca).publicKey.export({ type: "spki", format: "der" });
  const browser = await chromium.launch({
    executablePath: process.env.CHROMIUM ?? (await runProgram("which", ["chromium"])).stdout.trim(),
    args: [
      `--ignore-certificate-errors-spki-list=${createHash("sha256").update(publicKey).digest("base64")}`,
      "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
      "--no-proxy-server",
    ],
  });
  localnet.addCleanup(() => browser.close());
  const page = await browser.newPage();
  await page.goto(`http://127.0.0.1:${server.address().port}`);
  await page.addScriptTag({ content: bundle.outputFiles[0].text });
  const result = await page.evaluate(payAndTrade, { ...proxy.options, genesis: localnet.genesis });
  expect(result).toMatchObject({
    fills: [{ price: 9n, quantity: 3n }],
    balance: 7n,
    unauthorized: "UnreachableError",
  });
});
