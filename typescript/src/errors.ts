/** The base of every error except those for invalid arguments. */
export class JonquilError extends Error {
  override name = "JonquilError";
  /** The node that caused the error, if any. */
  endpoint?: string;
}

const MAX_QUOTED_LENGTH = 1024;

export type RetryHint = "never" | "otherNode" | "later";

export interface RpcErrorObject {
  code: number;
  message: string;
  data?: { name?: string; retry?: string; retryAfterMs?: number };
}

/** An error that a node has answered with. */
export class RpcError extends JonquilError {
  override name = "RpcError";
  readonly code: number;
  /** Such as `ChainStalled`. Later releases add kinds. */
  readonly kind: string;
  readonly retry: RetryHint;
  readonly retryAfterMs: number;
  /** The height that the refused call has required of the node. */
  requiredHeight = 0;

  constructor({ code, message, data }: RpcErrorObject) {
    const kind = typeof data?.name === "string" && /^\w{1,64}$/.test(data.name) ? data.name : "Unknown";
    super(`${kind}: ${JSON.stringify(typeof message === "string" ? truncateText(message) : "")}`);
    this.code = typeof code === "number" ? code : 0;
    this.kind = kind;
    this.retry = data?.retry === "never" || data?.retry === "otherNode" ? data.retry : "later";
    this.retryAfterMs = typeof data?.retryAfterMs === "number" ? data.retryAfterMs : 0;
  }
}

/** A replacement has a `newOrderId` other than its `orderId`. Nothing was signed. */
export class OrderIdChangedError extends JonquilError {
  override name = "OrderIdChangedError";

  constructor(orderId: bigint, newOrderId: bigint) {
    super(
      `newOrderId ${newOrderId} differs from orderId ${orderId}, but an order keeps its ID; ` +
        "omit newOrderId, or sign an all_or_nothing batch of a cancel and a place",
    );
  }
}

/** An order, replacement or schedule-cancel has a `validFrom` after the default one. Nothing was signed. */
export class PostDatedOrderError extends JonquilError {
  override name = "PostDatedOrderError";

  constructor(validFrom: number, maxValidFrom: number) {
    super(
      `validFrom ${validFrom} exceeds ${maxValidFrom}, but a place, replace or schedule_cancel cannot be post-dated; ` +
        "sign it without validFrom when it is due",
    );
  }
}

/** No endpoint has shown a recent or a new block, so a stall cannot be told from a fast clock. Nothing was signed. */
export class UnverifiedClockError extends JonquilError {
  override name = "UnverifiedClockError";
}

/** No connection could be opened, so the request was not sent. */
export class UnreachableError extends JonquilError {
  override name = "UnreachableError";
}

/** The request was sent, but the connection closed or a timeout passed before the response. */
export class NoResponseError extends JonquilError {
  override name = "NoResponseError";
}

/** The program reads faster than its link or process can serve. The request was not sent. */
export class QueueFullError extends JonquilError {
  override name = "QueueFullError";
}

/** An answer is false, the genesis is of another chain, or the bytes of a transaction are damaged. */
export class VerificationError extends JonquilError {
  override name = "VerificationError";
}

/** Two different blocks are certified at one height. */
export class ConflictingCertificatesError extends VerificationError {
  override name = "ConflictingCertificatesError";
}

/** A block of a retired validator set, or below the checkpoint, has no block proof. */
export class UnprovableBlockError extends JonquilError {
  override name = "UnprovableBlockError";
}

export class ClientClosedError extends JonquilError {
  override name = "ClientClosedError";
  override message = "the client is closed";
}

/** Returns a copy, because a slice would keep the whole of `text` in memory. */
function truncateText(text: string): string {
  return [...text.slice(0, MAX_QUOTED_LENGTH)].join("");
}

/** Whether no other endpoint can remedy `error`. */
export function isFatalError(error: unknown): boolean {
  return error instanceof ConflictingCertificatesError || error instanceof ClientClosedError;
}

/** Whether the same endpoint may succeed later. */
export function isTransientError(error: unknown): boolean {
  if (error instanceof RpcError) return error.retry === "later";
  return error instanceof UnreachableError || error instanceof NoResponseError;
}

export function assertVerified(condition: unknown, message: string): asserts condition {
  if (!condition) throw new VerificationError(truncateText(message));
}

/** Converts an exception from the processing of an untrusted answer. */
export function toJonquilError(error: unknown): JonquilError {
  return error instanceof JonquilError
    ? error
    : new VerificationError(truncateText(`malformed answer: ${error}`), { cause: error });
}
