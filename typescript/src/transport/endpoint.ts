/** One node: its connection, and whether it is suspended. */

import { openSocket } from "#socket";
import {
  ClientClosedError,
  isFatalError,
  type JonquilError,
  NoResponseError,
  RpcError,
  toJonquilError,
  UnprovableBlockError,
  UnreachableError,
} from "../errors.js";
import type { Settings } from "../options.js";
import { Connection } from "./connection.js";

export const BULK_TIMEOUT_FACTOR = 8;
const MIN_SUSPENSION_MS = 1000;
const MAX_SUSPENSION_MS = 64_000;
/** Limits the rate of reconnections to a node that keeps failing. */
const MIN_CONNECTION_AGE_MS = 1000;
const LATENCY_STEP_MS = 10;
/** The window of reads keeps the delay that the client itself causes below this. */
const MAX_OWN_DELAY_MS = 250;

export class Endpoint {
  readonly name: string;
  /** When the next probe is due. It is `undefined` unless the endpoint is suspended. */
  suspendedUntil?: number;
  suspensionCount = 0;
  /** The end of the last suspension. */
  recoveredAt = -Infinity;
  /** The shortest time of any call, which no queue of the client can increase. */
  roundTripMs = Infinity;
  answerCount = 0;
  answeredAt = -Infinity;
  /** Moves by `LATENCY_STEP_MS` toward the latency of each answer. */
  #medianLatencyMs = 0;
  #suspensionMs = MIN_SUSPENSION_MS;
  /** A suspension after this time starts at the minimum again. */
  #resetAt = 0;
  #nextTrialAt = 0;
  #trialIntervalMs = MIN_SUSPENSION_MS;
  #connection?: Connection;
  /** The replaced and the trial connections that may still await answers. */
  #draining: Connection[] = [];
  #isClosed = false;
  readonly #url: URL;
  readonly #settings: Settings;
  readonly #getVerifiedHeight: () => number;

  constructor(address: string, settings: Settings, getVerifiedHeight: () => number) {
    this.#getVerifiedHeight = getVerifiedHeight;
    this.#url = parseEndpoint(address.trim());
    this.#url.searchParams.set("outcomes", "false");
    this.#url.searchParams.set("certificatesOnce", "true");
    this.#url.searchParams.set(
      "readTimeoutMs",
      String(Math.ceil(BULK_TIMEOUT_FACTOR * settings.requestTimeoutMs)),
    );
    this.name = this.#url.origin + this.#url.pathname;
    this.#settings = settings;
  }

  /** The round trip with which it displaces earlier endpoints. A node that is near, but answers most calls late, displaces none. */
  get distanceMs(): number {
    return Math.max(this.roundTripMs, this.#medianLatencyMs - MAX_OWN_DELAY_MS);
  }

  /** A probe has found the node current. */
  recordRecovery(): void {
    if (this.suspendedUntil !== undefined) this.recoveredAt = performance.now();
    this.suspendedUntil = undefined;
    this.#medianLatencyMs = 0;
  }

  /** Returns the current connection, or begins to open one. */
  getConnection(): Connection {
    if (this.#isClosed) throw new ClientClosedError();
    if (this.#connection?.isUsable) return this.#connection;
    if (this.#connection) this.#addDraining(this.#connection);
    this.#connection = this.#openConnection();
    return this.#connection;
  }

  #addDraining(connection: Connection): void {
    this.#draining = [...this.#draining, connection].filter(({ closeError }) => !closeError);
  }

  #openConnection(): Connection {
    try {
      const socket = openSocket(this.#url, this.#url.protocol === "wss:" ? this.#settings : {});
      return new Connection(socket, this.#settings.connectTimeoutMs, (durationMs) => {
        this.roundTripMs = Math.min(this.roundTripMs, durationMs);
        this.answerCount++;
        this.answeredAt = performance.now();
        this.#medianLatencyMs += Math.sign(durationMs - this.#medianLatencyMs) * LATENCY_STEP_MS;
      });
    } catch (cause) {
      throw new UnreachableError(String(cause), { cause });
    }
  }

  /** The result is untrusted, whatever `T` declares. */
  async callMethod<T>(method: string, params: object, timeoutFactor = 1): Promise<T> {
    return this.getConnection().callMethod(method, params, this.#settings.requestTimeoutMs * timeoutFactor);
  }

  /**
   * Opens a trial connection, for which a load balancer can select another backend, and changes to it if `isBetter`.
   * Does nothing if the previous trial is too recent. The interval between trials doubles.
   */
  async tryOtherBackend(isBetter: (trial: Connection) => Promise<boolean>): Promise<void> {
    if (this.#isClosed || performance.now() < this.#nextTrialAt) return;
    this.#nextTrialAt = performance.now() + this.#trialIntervalMs;
    this.#trialIntervalMs = Math.min(2 * this.#trialIntervalMs, MAX_SUSPENSION_MS);
    const trial = this.#openConnection();
    let unused: Connection | undefined = trial;
    this.#addDraining(trial);
    try {
      if (!(await isBetter(trial))) return;
      [unused, this.#connection] = [this.#connection, trial];
      this.#trialIntervalMs = MIN_SUSPENSION_MS;
    } finally {
      unused?.closeWhenIdle();
      if (unused) this.#addDraining(unused);
    }
  }

  /**
   * Attributes `cause` to this node, and suspends it unless a healthy node gives the same error. The silence or end of a
   * `connection` that has been replaced says nothing about the backend of the current one.
   */
  reportError(cause: unknown, connection = this.#connection): JonquilError {
    const error = toJonquilError(cause);
    if (!error.endpoint && !isFatalError(error)) {
      error.endpoint = this.name;
      error.message += ` (${this.name})`;
    }
    if (error instanceof NoResponseError && connection !== this.#connection) return error;
    const isFaulty =
      error instanceof RpcError
        ? isUnavailability(error) && !this.lacksFutureHeight(error)
        : !(error instanceof UnprovableBlockError);
    // A block proof can fail at another endpoint.
    if (isFaulty && (error.endpoint ?? this.name) === this.name) this.beginSuspension();
    return error;
  }

  /** No node is behind a height that may not exist yet. */
  lacksFutureHeight(error: JonquilError): boolean {
    return (
      error instanceof RpcError &&
      error.kind === "NodeBehind" &&
      error.requiredHeight > this.#getVerifiedHeight()
    );
  }

  /** Also replaces the connection, so that a load balancer can select another backend. */
  beginSuspension(): void {
    const now = performance.now();
    if (this.#connection && now - this.#connection.createdAt > MIN_CONNECTION_AGE_MS)
      this.#connection.closeWhenIdle();
    if (now < (this.suspendedUntil ?? 0)) return;
    if (this.suspendedUntil === undefined && now > this.#resetAt) this.#suspensionMs = MIN_SUSPENSION_MS;
    this.suspensionCount++;
    this.suspendedUntil = now + this.#suspensionMs;
    this.#resetAt = this.suspendedUntil + MAX_SUSPENSION_MS;
    this.#suspensionMs = Math.min(2 * this.#suspensionMs, MAX_SUSPENSION_MS);
  }

  close(): void {
    this.#isClosed = true;
    for (const connection of [...this.#draining, this.#connection])
      connection?.close(new ClientClosedError());
  }
}

/** Whether a node has answered that it cannot serve at present. */
export function isUnavailability(error: JonquilError): boolean {
  return error instanceof RpcError && ["ChainStalled", "NodeBehind", "InternalError"].includes(error.kind);
}

function parseEndpoint(address: string): URL {
  const text = address.includes("://") ? address.replace(/^http/i, "ws") : `ws://${address}`;
  if (!/^wss?:/i.test(text) || !URL.canParse(text)) {
    throw new TypeError(
      `expected host:port or an http, https, ws or wss URL, found ${JSON.stringify(address)}`,
    );
  }
  const url = new URL(text);
  if (url.username || url.password)
    throw new TypeError(`the URL of ${url.host} has credentials; use the authorization option`);
  return url;
}
