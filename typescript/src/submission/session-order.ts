/**
 * The unresolved transactions of one client session, in signing order. A transaction that cannot execute is
 * abandoned: new ones do not name it as their predecessor, and one that already does is sent behind a skip.
 */

import type { Hash } from "../formats/borsh.js";
import { isRemoval } from "../formats/payload.js";
import { MAX_WINDOW_US, type Transaction, type ValidityWindow } from "../formats/transaction.js";
import { findPartitionPoint } from "../utilities.js";
import type { Delivery } from "./delivery.js";

/** The signer is not called if `isNeeded` is false by the turn of the skip. */
export type SkipSigner = (
  window: ValidityWindow,
  after: number | undefined,
  isNeeded: () => boolean,
) => Promise<Transaction>;

/** The delay after the first failure to sign a skip. It doubles, because each call can prompt a wallet's user. */
const SIGNING_RETRY_DELAY_MS = 200;

export interface Slot extends ValidityWindow {
  isRemoval: boolean;
  /** It is set once the transaction is signed. */
  id?: Hash;
  isAbandoned: boolean;
  isConfirmed?: boolean;
  predecessor?: Slot;
  submission?: Delivery;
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

export function isRetained(slot: Slot): boolean {
  return !slot.isAbandoned && !slot.submission?.isSettled;
}

export class SessionOrder {
  slots: Slot[] = [];
  /** The last confirmed transaction. */
  #floor?: Transaction;
  /** Only the client that opened the session has it. */
  signSkip?: SkipSigner;

  get floor(): number {
    return this.#floor?.validFrom ?? 0;
  }

  listRetainedSlots(): Slot[] {
    return this.slots.filter(isRetained);
  }

  reserveSlot(window: ValidityWindow, isRemoval: boolean): Slot {
    const predecessor = this.findPredecessor(window);
    const slot = { ...window, isRemoval, predecessor, isAbandoned: false };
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
      });
    const { payload } = transaction;
    const slot = {
      id,
      validFrom,
      expiresAt,
      isRemoval: payload !== undefined && isRemoval(payload.operation),
      isAbandoned: false,
    };
    this.slots.splice(known?.validFrom === validFrom ? index + 1 : index, 0, slot);
    return slot;
  }

  /** Returns the last retained slot that begins before `window`. One that has ended by then precedes it without a name. */
  findPredecessor({ validFrom }: ValidityWindow): Slot | undefined {
    return this.slots.findLast(
      (slot) => slot.validFrom < validFrom && validFrom < slot.expiresAt && !slot.isAbandoned,
    );
  }

  /**
   * Returns a test of whether an order can still execute before a removal. An abandoned one counts while it awaits its
   * outcome, because a node may hold it. That can last for its whole window, so it does not count if a later removal
   * would have to wait too.
   */
  buildPendingOrderTest(): (removal: Slot) => boolean {
    const unresolved = this.slots.filter((slot) => slot.submission?.isSettled === false);
    const firstOrder = unresolved.find((slot) => !slot.isRemoval);
    const firstRetainedOrder = unresolved.find((slot) => !slot.isRemoval && !slot.isAbandoned);
    const lastRemoval = unresolved.findLast((slot) => slot.isRemoval);
    return (removal) =>
      ((removal === lastRemoval ? firstOrder : firstRetainedOrder)?.validFrom ?? Infinity) <
      removal.validFrom;
  }

  recordConfirmation(slot: Slot, transaction: Transaction): void {
    Object.assign(slot, { isAbandoned: false, isConfirmed: true });
    if (transaction.validFrom > this.floor) this.#floor = transaction;
  }

  /** Returns a confirmed transaction that is the one of `slot` or follows it. No later block includes that of `slot`. */
  findSuccessorId(slot: Slot): Hash | undefined {
    return this.#floor && this.#floor.validFrom >= slot.validFrom ? this.#floor.id : undefined;
  }

  /** Returns what must directly precede each send of `slot`, or `undefined` while that is being signed. */
  getSkips(slot: Slot, onSigned: () => void): Transaction[] | undefined {
    const { predecessor } = slot;
    if (!this.signSkip || !predecessor?.isAbandoned || this.findSuccessorId(predecessor)) return [];
    // The skip names the previous retained transaction, which a proposer could otherwise invalidate with it.
    const after = this.findPredecessor(predecessor)?.validFrom;
    // The floor satisfies any `after` up to it, so a confirmation needs no second call of the signer.
    const hasSameCondition = Math.max(slot.skip?.after ?? 0, this.floor) === Math.max(after ?? 0, this.floor);
    if (!slot.skip || !hasSameCondition || performance.now() >= (slot.skip.retryAt ?? Infinity)) {
      const skip: Skip = { after, failureCount: slot.skip?.failureCount ?? 0 };
      const { validFrom } = predecessor;
      slot.skip = skip;
      const window = { validFrom, expiresAt: Math.min(slot.expiresAt, validFrom + MAX_WINDOW_US) };
      this.signSkip(window, after, () => slot.skip === skip && isRetained(slot))
        .then(
          (transaction) => [transaction],
          () => {
            skip.retryAt = performance.now() + SIGNING_RETRY_DELAY_MS * 2 ** skip.failureCount++;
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
  removeEndedSlots(blockTime: number): void {
    this.slots = this.slots.filter((slot) => {
      const canExecute = blockTime < slot.expiresAt && !this.findSuccessorId(slot);
      if (canExecute || slot.submission?.isSettled === false) return true;
      slot.predecessor = undefined;
      return false;
    });
  }
}
