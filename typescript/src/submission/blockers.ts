/** Finds the retained transactions that keep a session from going on, each with a reason to abandon it. */

import type { AbandonmentReason } from "./abandonment.js";
import { MAX_REFUSAL_COUNT } from "./delivery.js";
import type { SessionOrder, Slot } from "./session-order.js";

/** The consumer abandons each slot, if its reason permits that, before it takes the next. */
export type Candidates = Iterable<[Slot, AbandonmentReason]>;

/** The longest wait of a cancel or revocation for earlier transactions that no node has accepted. */
export const MAX_REMOVAL_WAIT_MS = 400;
/** The same while a standby has a copy, which it has not refused. */
const MAX_COPY_WAIT_MS = 1000;
/** The same for accepted ones. It must also pass in block time. */
export const OMISSION_TIMEOUT_MS = 2000;
/** The longest wait of any transaction for earlier ones that the caller has not submitted. */
const MAX_SUBMISSION_WAIT_MS = 3000;

/** Returns the slots that have delayed a submitted successor for too long. */
export function* iterateOverdueSlots(order: SessionOrder, now: number): Candidates {
  let [removalWaitMs, waitMs, deadline] = [0, 0, Infinity];
  for (const slot of order.listRetainedSlots().reverse()) {
    const { submission } = slot;
    const delaysRemoval = removalWaitMs > MAX_REMOVAL_WAIT_MS;
    if (!submission) {
      if (delaysRemoval || waitMs > MAX_SUBMISSION_WAIT_MS) yield [slot, { kind: "unsubmitted" }];
      continue;
    }
    const ageMs = now - submission.submittedAt;
    waitMs = Math.max(waitMs, ageMs);
    if (slot.isRemoval) {
      removalWaitMs = Math.max(removalWaitMs, ageMs);
      if (ageMs >= OMISSION_TIMEOUT_MS) deadline = Math.min(deadline, submission.omissionDeadline);
    } else if (delaysRemoval) {
      const blockTime = submission.omittedAt;
      if (submission.isAccepted) yield [slot, { kind: "omitted", blockTime, deadline }];
      else if (removalWaitMs > MAX_COPY_WAIT_MS || submission.copyCount === 0)
        yield [slot, { kind: "unaccepted" }];
    }
  }
}

/** Returns the slots that nodes do not take. A cancel is resent for as long as an earlier order can execute. */
export function* iterateRefusedSlots(order: SessionOrder, endpointCount: number): Candidates {
  const failed = order.listRetainedSlots().filter(({ submission }) => submission?.error);
  if (failed.length === 0) return;
  for (const slot of failed) {
    const isInvalid = Boolean(slot.submission?.invalidEndpoints?.size);
    if (isInvalid && order.findSuccessorId(slot)) yield [slot, { kind: "failed" }];
    else if (!slot.isRemoval && slot.submission?.isUndeliverable(endpointCount))
      if (isInvalid || !slot.submission.mayHaveSpread) yield [slot, { kind: "refused" }];
  }
  const hasPendingOrder = order.buildPendingOrderTest();
  const removals = failed.filter((slot) => slot.isRemoval && !hasPendingOrder(slot));
  for (const slot of removals) {
    const floors = [...(slot.submission?.blockingFloors?.values() ?? [])];
    const verdictCount = floors.filter((floor) => floor === order.floor).length;
    yield [slot, { kind: "blocking", verdictCount, endpointCount, maxRefusalCount: MAX_REFUSAL_COUNT }];
  }
  // A pending removal can free the fee of a later one.
  const firstPending = order.listRetainedSlots().find(({ submission }) => submission?.mayHaveSpread);
  for (const slot of removals.reverse()) {
    if (
      slot.validFrom < (firstPending?.validFrom ?? Infinity) &&
      slot.submission?.isUndeliverable(endpointCount)
    )
      yield [slot, { kind: "refused" }];
  }
}
