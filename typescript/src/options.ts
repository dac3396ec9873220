import type { SocketOptions } from "./transport/socket.js";
import type { Checkpoint, Genesis } from "./verification/committee.js";

const DEFAULT_DURATIONS = {
  /** Added to the timeout of a call that needs a new connection. */
  connectTimeoutMs: 2000,
  /** One call to one node. Lists of IDs, history entries or orders get eight times that. */
  requestTimeoutMs: 2000,
  /** Time without a confirmation until a transaction goes to the next endpoint. It doubles with each such resend. */
  resendTimeoutMs: 1000,
  /** A block that is older by the local clock, beyond the block interval, is outdated. */
  maxBlockAgeMs: 5000,
  /** Time without progress after which the verification of an expiry gives `unknown`. */
  expiryTimeoutMs: 30_000,
  /** Time from the failure of a stream's node until the stream throws, unless another node serves it. */
  streamTimeoutMs: 30_000,
};

export interface ClientOptions extends SocketOptions, Partial<typeof DEFAULT_DURATIONS> {
  genesis: Genesis;
  /** `host:port` or URLs, in order of preference. One honest endpoint suffices. */
  endpoints: readonly string[];
  /** A validator set to trust instead of that of the genesis. */
  checkpoint?: Checkpoint;
}

export type Settings = ClientOptions & typeof DEFAULT_DURATIONS;

const OTHER_OPTIONS = ["genesis", "endpoints", "checkpoint", "authorization", "ca"];
/** `setTimeout` overflows at 2^31 ms, and timeouts are multiplied. */
const MAX_DURATION_MS = 86_400_000;

export function resolveOptions(options: ClientOptions): Settings {
  const entries = Object.entries(options).filter(([, value]) => value !== undefined);
  for (const [key, value] of entries.filter(([key]) => !OTHER_OPTIONS.includes(key))) {
    if (!(key in DEFAULT_DURATIONS)) throw new TypeError(`unknown option ${JSON.stringify(key)}`);
    if (typeof value !== "number" || !(value > 0 && value <= MAX_DURATION_MS)) {
      throw new RangeError(`${key} must be a number above 0 and at most ${MAX_DURATION_MS}, found ${value}`);
    }
  }
  if (!Array.isArray(options.endpoints) || options.endpoints.length === 0) {
    throw new TypeError("endpoints must be an array with at least one endpoint");
  }
  // Node.js takes an empty `ca` for an absent one, and then trusts its default authorities.
  if (options.ca !== undefined && !String(options.ca).includes("CERTIFICATE-----"))
    throw new TypeError("ca must have at least one PEM certificate");
  return { ...options, ...DEFAULT_DURATIONS, ...Object.fromEntries(entries) };
}
