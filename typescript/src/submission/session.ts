import type { Hash } from "../formats/borsh.js";
import type { Signer } from "../formats/keys.js";
import { encodePayload, isRemoval, type Operation } from "../formats/payload.js";
import { signPayload, type Transaction, type ValidityWindow } from "../formats/transaction.js";
import { LeadingCancels } from "./leading-cancels.js";
import { Renamings } from "./renamings.js";
import {
  type AccountOptions,
  drawRandomU64,
  prepareTransaction,
  recordSigning,
  type SigningOptions,
} from "./signing.js";
import type { Outcome } from "./submission.js";
import type { Submitter } from "./submitter.js";

/** Signs transactions that execute in the order of the calls, whatever nodes and proposers do. */
export class Session {
  #sessionId = drawRandomU64();
  #previous = { validFrom: 0, isPostDated: false };
  readonly #renamings = new Renamings();

  /** Use `Client.openSession`. */
  constructor(
    private readonly submitter: Submitter,
    private readonly chainId: Hash,
    readonly signer: Signer,
    private readonly accountOptions: AccountOptions,
  ) {}

  /** Two calls make two transactions, which both execute. To retry, submit the same one again, to the same client. */
  async signOperation(operation: Operation, options: SigningOptions = {}): Promise<Transaction> {
    const { window, payloadBytes, cancelSigners } = prepareTransaction(this.signer, this.chainId, operation, {
      ...this.accountOptions,
      ...options,
    });
    const sessionId = this.#advancePosition(window.validFrom, options.validFrom !== undefined);
    const signBytes = (bytes: Uint8Array, signedWindow: ValidityWindow, after: number | undefined) =>
      signPayload(this.signer, this.chainId, { sessionId, after }, signedWindow, bytes);
    const queue = this.submitter.getSessionQueue(this.signer.address, sessionId);
    const { order } = queue;
    order.signSkip ??= (skipWindow, after) => signBytes(new Uint8Array(), skipWindow, after);
    const slot = order.reserveSlot(window, isRemoval(operation));
    const renamings = this.#renamings.recordSigning(order, slot, operation);
    if (renamings.length > 0) {
      slot.leadingCancels = new LeadingCancels(order, slot, renamings, {
        signOperation: (leading, cancel) =>
          signBytes(
            encodePayload({ ...this.accountOptions, operation: cancel, memo: new Uint8Array() }),
            leading,
            leading.predecessor?.validFrom,
          ),
        submitTransaction: (transaction) => void this.submitter.submitTransaction(transaction),
        reportSigningFailure: (leading) => queue.reportSigningFailure(leading),
      });
    }
    try {
      const transaction = await signBytes(payloadBytes, window, slot.predecessor?.validFrom);
      slot.id = transaction.id;
      return recordSigning(transaction, cancelSigners);
    } catch (error) {
      queue.reportSigningFailure(slot);
      throw error;
    }
  }

  /** Signs and submits. The result has the transaction, for a resubmission after `refused` or `unknown`. */
  async submitOperation(operation: Operation, options?: SigningOptions): Promise<Outcome> {
    return this.submitter.submitTransaction(await this.signOperation(operation, options));
  }

  /** Returns the session ID. After a backward step of the clock it draws a new one, so that cancels stay prompt. */
  #advancePosition(validFrom: number, isPostDated: boolean): bigint {
    if (validFrom <= this.#previous.validFrom) {
      if (isPostDated || this.#previous.isPostDated) {
        throw new RangeError(
          `validFrom ${validFrom} must exceed ${this.#previous.validFrom}, that of the previous transaction; use another session`,
        );
      }
      this.#sessionId = drawRandomU64();
    }
    this.#previous = { validFrom, isPostDated };
    return this.#sessionId;
  }
}
