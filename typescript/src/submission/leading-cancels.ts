/**
 * A leading cancel removes the old order of an abandoned renaming, before the caller's cancel of the new ID. It is sent
 * only once that cancel is submitted, has its `expiresAt`, and is abandoned with it.
 */

import { buildCancelBatch, MAX_BATCH_ITEMS, type Operation, type OrderKey } from "../formats/payload.js";
import { MAX_WINDOW_US, type Transaction } from "../formats/transaction.js";
import { isResolved, isReused, type Renaming } from "./renamings.js";
import { isRetained, type SessionOrder, type Slot } from "./session-order.js";
import { retrySigning } from "./signing.js";

/** What the leading cancels of one transaction need from its session. */
export interface LeadingCancelHost {
  signOperation(slot: Slot, operation: Operation): Promise<Transaction>;
  submitTransaction(transaction: Transaction): void;
  reportSigningFailure(slot: Slot): void;
}

interface LeadingCancel {
  slot: Slot;
  renamings: Renaming[];
  signing?: Promise<void>;
}

/** The leading cancels of the caller's transaction at `owner`. */
export class LeadingCancels {
  #cancels: LeadingCancel[] = [];
  /** The renamings whose old IDs no longer name their orders at `owner`. */
  readonly #reused: Set<Renaming>;

  /** Call it before `owner` is signed, which then names its leading cancel. `renamings` lead to the IDs that it cancels. */
  constructor(
    private readonly order: SessionOrder,
    private readonly owner: Slot,
    private readonly renamings: Renaming[],
    private readonly host: LeadingCancelHost,
  ) {
    this.#reused = new Set(renamings.filter((renaming) => isReused(renaming.oldKeyReuses)));
    // Another client, which may have submitted the renaming and may submit `owner`, could not send the leading cancel.
    for (const renaming of this.#listMissed().filter(({ slot }) => slot.submission))
      this.#insertBefore(owner, renaming);
    owner.predecessor = order.findPredecessor(owner);
  }

  get slots(): Slot[] {
    return this.#cancels.map(({ slot }) => slot);
  }

  /** Call it while `owner` is submitted and retained, before any skip is signed. */
  updateCancels(blockTime: number): void {
    for (const renaming of this.#listMissed()) {
      // Each skip of the renaming then names the cancel, so that no node can leave that out.
      const { validFrom } = renaming.slot;
      // That position is valid at once, which the cancel of a post-dated `owner` must not be.
      const canPrecedeRenaming =
        renaming.order === this.order &&
        this.owner.validFrom <= Math.max(blockTime, Date.now() * 1000) &&
        validFrom + MAX_WINDOW_US > blockTime;
      const successors = this.order.isPassedBySkip(validFrom - 1)
        ? [this.owner, renaming.slot]
        : [renaming.slot, this.owner];
      successors.some(
        (slot) => (slot === this.owner || canPrecedeRenaming) && this.#insertBefore(slot, renaming),
      );
    }
    for (const cancel of this.#cancels) {
      if (!cancel.slot.isAbandoned) cancel.signing ??= this.#signCancel(cancel);
    }
  }

  /** Call it when `owner` is submitted again. */
  retainCancels(): void {
    this.#cancels = this.#cancels.filter(({ slot }) => slot.isConfirmed || slot.validFrom > this.order.floor);
    for (const cancel of this.#cancels.filter(({ slot }) => !slot.submission?.isSettled)) {
      if (cancel.slot.isAbandoned && !cancel.slot.id) cancel.signing = undefined;
      cancel.slot.isAbandoned = false;
    }
  }

  /** No transaction names a renaming whose window has ended before its own. */
  #listMissed(): Renaming[] {
    const { validFrom } = this.owner;
    return this.renamings.filter(
      (renaming) =>
        (renaming.slot.isAbandoned || renaming.slot.expiresAt <= validFrom) &&
        !isResolved(renaming) &&
        !renaming.cancels.some((cancel) => cancel.validFrom <= validFrom && isRetained(cancel)) &&
        !this.#cancels.some((cancel) => cancel.renamings.includes(renaming)),
    );
  }

  /** Returns false if the position directly before `successor` is not available. */
  #insertBefore(successor: Slot, renaming: Renaming): boolean {
    if (successor === this.owner && this.#reused.has(renaming)) return false;
    const validFrom = successor.validFrom - 1;
    let cancel = this.#cancels.find(({ slot }) => slot.validFrom === validFrom);
    if (!cancel) {
      const expiresAt = Math.min(this.owner.expiresAt, validFrom + MAX_WINDOW_US);
      const slot = this.order.insertLeadingSlot({ validFrom, expiresAt });
      if (!slot) return false;
      cancel = { slot, renamings: [] };
      this.#cancels.push(cancel);
    }
    if (cancel.signing || cancel.renamings.length === MAX_BATCH_ITEMS) return false;
    cancel.renamings.push(renaming);
    renaming.cancels.push(cancel.slot);
    return true;
  }

  async #signCancel({ slot, renamings }: LeadingCancel): Promise<void> {
    const keys: OrderKey[] = renamings.map(({ oldKey }) => oldKey);
    slot.predecessor = this.order.findPredecessor(slot);
    const transaction = await retrySigning(() => this.host.signOperation(slot, buildCancelBatch(keys)));
    if (!transaction) return this.host.reportSigningFailure(slot);
    if (slot.isAbandoned || slot.id) return;
    slot.id = transaction.id;
    this.host.submitTransaction(transaction);
  }
}
