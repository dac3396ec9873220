/**
 * The unresolved transactions of one client session, in signing order. A transaction that cannot execute is
 * abandoned: new ones do not name it as their predecessor, and one that already does is sent behind a skip.
 */

import type { Hash } from "../formats/borsh.js";
import { isRemoval } from "../formats/payload.js";
import { MAX_WINDOW_US, type Transaction, type ValidityWindow } from "../formats/transaction.js";
import { findPartitionPoint, readClock } from "../utilities.js";
import type { Submission } from "./submission.js";

export type SkipSigner = (window: ValidityWindow, after: number | undefined) => Promise<Transaction>;

export interface Slot extends ValidityWindow {
  isRemoval: boolean;
  /** It is set once the transaction is signed. */
  id?: Hash;
  isAbandoned: boolean;
  /** Whether the last answer of a node was `pending`. */
  isAccepted: boolean;
  predecessor?: Slot;
  submission?: Submission;
  /** Whether `takeExpiringSlots` has returned it. */
  isExpiring?: boolean;
  skip?: Skip;
}

interface Skip {
  after: number | undefined;
  /** It has the skip once that is signed, or nothing if the signer has failed. */
  transactions?: Transaction[];
  failureCount: number;
  /** When the signer is called again after a failure. */
  retryAt?: number;
}

/** The longest wait of a cancel or revocation for earlier transactions that no node has accepted. */
const MAX_REMOVAL_WAIT_MS = 400;
/** The longest wait of any transaction for earlier ones that the caller has not submitted. */
const MAX_SUBMISSION_WAIT_MS = 3000;
/** The delay after the first failed signing of a skip. It doubles, because each call can prompt a wallet's user. */
const SKIP_RETRY_DELAY_MS = 200;
/** The time for a commit that a skip after an expiry leaves its successor. It doubles until one is confirmed. */
const MIN_EXPIRY_MARGIN_US = 1_000_000;
const MAX_EXPIRY_MARGIN_US = 4_000_000;
/** A transaction that was submitted more recently keeps its whole window. */
const MIN_OVERDUE_AGE_MS = 2000;
/** Removals keep their whole windows until this many have expired without a confirmation. */
const MAX_EXPIRED_REMOVAL_COUNT = 2;

export class SessionOrder {
  slots: Slot[] = [];
  /** The last confirmed transaction. */
  #floor?: Transaction;
  #expiryMarginUs = MIN_EXPIRY_MARGIN_US;
  #expiredRemovalCount = 0;
  /** Only the client that opened the session has it. */
  signSkip?: SkipSigner;

  reserveSlot(window: ValidityWindow, isRemoval: boolean): Slot {
    const predecessor = this.findPredecessor(window);
    const slot = { ...window, isRemoval, predecessor, isAbandoned: false, isAccepted: false };
    this.slots.push(slot);
    return slot;
  }

  /** Returns the slot of `transaction`, which is retained again if it was abandoned. */
  retainTransaction(transaction: Transaction): Slot {
    const { id, validFrom, expiresAt } = transaction;
    const index = findPartitionPoint(this.slots, (slot) => slot.validFrom < validFrom);
    const known = this.slots[index];
    if (known?.id === id)
      return Object.assign(known, {
        isAbandoned: this.findSuccessorId(known) !== undefined,
        isExpiring: false,
      });
    const { payload } = transaction;
    const slot = {
      id,
      validFrom,
      expiresAt,
      isRemoval: payload !== undefined && isRemoval(payload.operation),
      isAbandoned: false,
      isAccepted: false,
    };
    this.slots.splice(known?.validFrom === validFrom ? index + 1 : index, 0, slot);
    return slot;
  }

  /** Returns the last retained slot that begins before `window`. */
  findPredecessor({ validFrom }: ValidityWindow): Slot | undefined {
    const time = readClock();
    return this.slots.findLast(
      (slot) => slot.validFrom < validFrom && time < slot.expiresAt && !slot.isAbandoned,
    );
  }

  /**
   * An abandoned order counts while it awaits its outcome, because a node may hold it. That can last for its whole
   * window, so it does not count if a later removal would have to wait too.
   */
  hasUnresolvedPredecessor({ validFrom }: Slot): boolean {
    const unresolved = this.slots.filter((slot) => slot.submission?.isSettled === false);
    const blocksRemoval = unresolved.some((slot) => slot.validFrom > validFrom && slot.isRemoval);
    return unresolved.some(
      (slot) => slot.validFrom < validFrom && !(slot.isAbandoned && (slot.isRemoval || blocksRemoval)),
    );
  }

  recordConfirmation(transaction: Transaction): void {
    if (transaction.validFrom > (this.#floor?.validFrom ?? -1)) this.#floor = transaction;
    this.#expiryMarginUs = MIN_EXPIRY_MARGIN_US;
    this.#expiredRemovalCount = 0;
  }

  /** Returns a confirmed transaction that is the one of `slot` or follows it. No later block includes that of `slot`. */
  findSuccessorId(slot: Slot): Hash | undefined {
    return this.#floor && this.#floor.validFrom >= slot.validFrom ? this.#floor.id : undefined;
  }

  /** Returns the retained slots that have delayed a submitted successor for too long. */
  listBlockers(now: number): Slot[] {
    if (!this.signSkip) return [];
    let [removalWaitMs, waitMs] = [0, 0];
    return this.slots.toReversed().filter((slot) => {
      if (slot.isAbandoned || slot.submission?.isSettled) return false;
      if (!slot.submission) return removalWaitMs > MAX_REMOVAL_WAIT_MS || waitMs > MAX_SUBMISSION_WAIT_MS;
      const ageMs = now - slot.submission.submittedAt;
      waitMs = Math.max(waitMs, ageMs);
      if (slot.isRemoval) removalWaitMs = Math.max(removalWaitMs, ageMs);
      return !slot.isRemoval && !slot.isAccepted && removalWaitMs > MAX_REMOVAL_WAIT_MS;
    });
  }

  /**
   * Returns the slots whose windows have ended, and the overdue successors that would expire before a block has their
   * skip. In a busy session each of those would otherwise block the next one until that expires too, without end.
   */
  takeExpiringSlots(now: number, time: number): Slot[] {
    const ended = this.slots.filter((slot) => time >= slot.expiresAt && !slot.isExpiring);
    const expired = ended.filter((slot) => slot.submission && !this.findSuccessorId(slot));
    this.#expiredRemovalCount += expired.filter((slot) => slot.isRemoval).length;
    const overdue = expired.length > 0 ? this.#listSlotsInMargin(now, time) : [];
    if (overdue.length > 0) this.#expiryMarginUs = Math.min(2 * this.#expiryMarginUs, MAX_EXPIRY_MARGIN_US);
    const slots = [...ended, ...overdue];
    for (const slot of slots) slot.isExpiring = true;
    return slots;
  }

  /** It never returns the last submission, which blocks nothing. */
  #listSlotsInMargin(now: number, time: number): Slot[] {
    const pending = this.slots.filter(
      (slot) => time < slot.expiresAt && !slot.isAbandoned && slot.submission?.isSettled === false,
    );
    const marginEnd = Math.min(time + this.#expiryMarginUs, pending.at(-1)?.expiresAt ?? 0);
    if (marginEnd < time + MIN_EXPIRY_MARGIN_US) return [];
    const retainedIndex = pending.findIndex(
      ({ expiresAt, isRemoval, submission }) =>
        expiresAt >= marginEnd ||
        now - (submission?.submittedAt ?? now) < MIN_OVERDUE_AGE_MS ||
        (isRemoval && this.#expiredRemovalCount < MAX_EXPIRED_REMOVAL_COUNT),
    );
    return pending.slice(0, retainedIndex);
  }

  /** Returns what must directly precede each send of `slot`, or `undefined` while that is being signed. */
  getSkips(slot: Slot, onSigned: () => void): Transaction[] | undefined {
    const { predecessor } = slot;
    if (!this.signSkip || !predecessor?.isAbandoned || this.findSuccessorId(predecessor)) return [];
    // The skip names the previous retained transaction, which a proposer could otherwise invalidate with it.
    const after = this.findPredecessor(predecessor)?.validFrom;
    if (!slot.skip || slot.skip.after !== after || performance.now() >= (slot.skip.retryAt ?? Infinity)) {
      const skip: Skip = { after, failureCount: slot.skip?.failureCount ?? 0 };
      const { validFrom } = predecessor;
      slot.skip = skip;
      this.signSkip({ validFrom, expiresAt: Math.min(slot.expiresAt, validFrom + MAX_WINDOW_US) }, after)
        .then(
          (transaction) => [transaction],
          () => {
            skip.retryAt = performance.now() + SKIP_RETRY_DELAY_MS * 2 ** skip.failureCount++;
            return [];
          },
        )
        .then((transactions) => {
          skip.transactions = transactions;
          onSigned();
        });
    }
    return slot.skip.transactions;
  }

  /** Forgets the slots that await no outcome and can no longer execute. */
  removeEndedSlots(time: number): void {
    this.slots = this.slots.filter((slot) => {
      const canExecute = time < slot.expiresAt && !this.findSuccessorId(slot);
      if (canExecute || slot.submission?.isSettled === false) return true;
      slot.predecessor = undefined;
      return false;
    });
  }
}
