/** The conditions on which a session stops waiting for a transaction. The Rust client has the same ones. */

import type { ValidityWindow } from "../formats/transaction.js";

/** Each `blockTime` is that of a verified header, because the local clock does not show what can still execute. */
export type AbandonmentReason =
  | { kind: "ended"; blockTime: number }
  /** Its outcome is no confirmation, the floor has passed it, or its signing has failed. */
  | { kind: "failed" }
  /** A predecessor has expired, and this transaction would expire before a block has the skip. */
  | { kind: "margin"; blockTime: number; marginMicros: number }
  /** It has delayed a successor for too long. */
  | { kind: "unsubmitted" }
  | { kind: "refused" }
  /** It has delayed a removal for too long. */
  | { kind: "unaccepted" }
  /** A resend after the block of `blockTime` has found it uncommitted. `deadline` is that of a later removal. */
  | { kind: "omitted"; blockTime: number; deadline: number }
  /** `verdictCount` endpoints have found that it cannot pay, and that a successor lacks nothing else. */
  | { kind: "blocking"; verdictCount: number; endpointCount: number; maxRefusalCount: number };

export interface TransactionState extends Pick<ValidityWindow, "expiresAt"> {
  isRemoval: boolean;
  isSubmitted: boolean;
  isAccepted: boolean;
  hasSubmittedSuccessor: boolean;
}

const MIN_MARGIN_US = 40_000;
const MAX_MARGIN_US = 4_000_000;

export function canAbandon(reason: AbandonmentReason, state: TransactionState): boolean {
  switch (reason.kind) {
    case "ended":
      return state.expiresAt <= reason.blockTime;
    case "failed":
      return true;
    case "margin":
      return state.hasSubmittedSuccessor && state.expiresAt < reason.blockTime + reason.marginMicros;
    case "unsubmitted":
      return !state.isSubmitted;
    case "refused":
      return !state.isAccepted && !(state.isRemoval && state.hasSubmittedSuccessor);
    case "unaccepted":
      return !state.isRemoval && !state.isAccepted;
    case "omitted":
      return !state.isRemoval && reason.blockTime >= reason.deadline;
    case "blocking": {
      const requiredCount = Math.max(1, Math.min(reason.maxRefusalCount, reason.endpointCount));
      return state.isRemoval && reason.verdictCount >= requiredCount;
    }
  }
}

/** `expiryCount` earlier headers have expired a transaction since the last confirmation. */
export function computeMargin(expiryCount: number): number {
  return expiryCount === 0 ? 0 : Math.min(MIN_MARGIN_US * 2 ** (expiryCount - 1), MAX_MARGIN_US);
}

/** Takes the `validFrom` of a removal, and the times at its submission. Either of those may be behind. */
export function computeOmissionDeadline(
  validFrom: number,
  clockTime: number,
  blockTime: number,
  timeoutUs: number,
): number {
  return Math.max(validFrom, clockTime, blockTime) + timeoutUs;
}
