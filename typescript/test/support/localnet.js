/** Real nodes, from the binary that JONQUIL_BINARY names. */

import { execFile, spawn } from "node:child_process";
import { createSocket } from "node:dgram";
import { once } from "node:events";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { promisify } from "node:util";
import { Client } from "../../dist/index.js";
import { collectItems } from "./helpers.js";

export const REPOSITORY = join(import.meta.dirname, "../../..");
export const runProgram = promisify(execFile);
const BINARY = process.env.JONQUIL_BINARY ?? join(REPOSITORY, "target/debug/jonquil");
/** The convention of crates/cli/tests/support/ports.rs. */
const [FIRST_PORT, FIRST_RESERVATION_PORT, RANGE_SIZE, RANGE_COUNT] = [10_000, 9_500, 32, 500];

async function isPortFree(port) {
  const server = createServer().listen(port, "127.0.0.1");
  if (!(await once(server, "listening").catch(() => undefined))) return false;
  await once(server.close(), "close");
  return true;
}

/** Returns the first of `RANGE_SIZE` free ports. A bound UDP socket reserves them until this process exits. */
export async function reservePortRange() {
  for (let offset = 0; offset < RANGE_COUNT; offset++) {
    const index = (process.pid + offset) % RANGE_COUNT;
    const ports = Array.from({ length: RANGE_SIZE }, (_, step) => FIRST_PORT + index * RANGE_SIZE + step);
    const socket = createSocket("udp4").unref();
    socket.bind(FIRST_RESERVATION_PORT + index, "127.0.0.1");
    const isReserved = await once(socket, "listening").catch(() => undefined);
    if (isReserved && (await Promise.all(ports.map(isPortFree))).every(Boolean)) return ports[0];
    socket.close();
  }
  throw new Error(`no range of ${RANGE_SIZE} ports is free`);
}

export function startProcess(program, args, options = {}) {
  const child = spawn(program, args.map(String), { stdio: ["ignore", "pipe", "inherit"], ...options });
  const exit = once(child, "exit");
  return { child, stopProcess: async () => child.kill() && (await exit) };
}

export class Localnet {
  #cleanups = [];

  static async startCluster(...options) {
    const localnet = new Localnet();
    localnet.directory = await mkdtemp(join(tmpdir(), "jonquil-typescript-"));
    const { child, stopProcess } = startProcess(BINARY, [
      ...["localnet", "--json", "--no-latency", "--accounts", 200, ...options],
      ...["--data-dir", join(localnet.directory, "net"), "--base-port", await reservePortRange()],
    ]);
    localnet.addCleanup(() => rm(localnet.directory, { recursive: true, maxRetries: 10 }));
    localnet.addCleanup(stopProcess);
    const [line] = await collectItems(createInterface(child.stdout), () => true);
    if (!line) throw new Error("jonquil localnet exited during its start");
    const { genesis: genesisFile, ...description } = JSON.parse(line);
    return Object.assign(localnet, description, {
      genesisFile,
      genesis: JSON.parse(await readFile(genesisFile)),
    });
  }

  addCleanup(cleanup) {
    this.#cleanups.unshift(cleanup);
  }

  async stopCluster() {
    for (const cleanup of this.#cleanups) await cleanup();
  }

  createClient(options = {}) {
    const client = new Client({ genesis: this.genesis, endpoints: this.endpoints, ...options });
    this.addCleanup(() => client.close());
    return client;
  }

  get environment() {
    const variables = {
      JONQUIL_GENESIS: this.genesisFile,
      JONQUIL_ENDPOINTS: this.endpoints.join(),
      JONQUIL_STATE_DIR: this.directory,
    };
    return { ...process.env, ...variables };
  }

  runCommand(...args) {
    return runProgram(BINARY, args, { env: this.environment });
  }

  /** `command` is "validators" or "parameters". */
  async commitChange(command, ...options) {
    const change = join(await mkdtemp(join(this.directory, "change-")), "change.json");
    await this.runCommand(command, "propose", ...options, "--output", change);
    const approvals = this.homes.slice(0, 3).map((_, index) => `${change}.${index}`);
    for (const [index, approval] of approvals.entries()) {
      await this.runCommand(
        command,
        "sign",
        change,
        "--key",
        join(this.homes[index], "validator.key"),
        "--output",
        approval,
      );
    }
    await this.runCommand(command, "submit", change, ...approvals);
  }

  signalNode(index, signal) {
    process.kill(this.processIds[index], signal);
  }

  restartNode(index) {
    const { child, stopProcess } = startProcess(BINARY, ["node", "--home", this.homes[index]], {
      stdio: "ignore",
    });
    this.processIds[index] = child.pid;
    this.addCleanup(stopProcess);
  }
}

/** Resubmits after `refused` or `unknown`, which a node that lacks CPU time can cause. */
export async function settleTransaction(client, transaction) {
  for (;;) {
    const outcome = await client.submitTransaction(transaction);
    if (!outcome.error || outcome.error.name === "ClientClosedError") return outcome;
  }
}
