import type { Hash } from "../formats/borsh.js";
import type { Signer } from "../formats/keys.js";
import { isRemoval, type Operation } from "../formats/payload.js";
import { signPayload, type Transaction, type ValidityWindow } from "../formats/transaction.js";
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

  /** Use `Client.openSession`. */
  constructor(
    private readonly submitter: Submitter,
    private readonly chainId: Hash,
    readonly signer: Signer,
    private readonly accountOptions: AccountOptions,
  ) {}

  /** Two calls make two transactions, which both execute. To retry, submit the same one again, to the same client. */
  async signOperation(operation: Operation, options: SigningOptions = {}): Promise<Transaction> {
    const { window, payloadBytes, listCancelSigners } = prepareTransaction(
      this.signer,
      this.chainId,
      operation,
      {
        ...this.accountOptions,
        ...options,
      },
    );
    const sessionId = this.#advancePosition(window.validFrom, options.validFrom !== undefined);
    const signBytes = (bytes: Uint8Array, signedWindow: ValidityWindow, after: number | undefined) =>
      signPayload(this.signer, this.chainId, { sessionId, after }, signedWindow, bytes);
    const queue = this.submitter.getSessionQueue(this.signer.address, sessionId);
    const { order } = queue;
    order.signSkip ??= (skipWindow, after) => signBytes(new Uint8Array(), skipWindow, after);
    const slot = order.reserveSlot(window, isRemoval(operation));
    try {
      const transaction = await signBytes(payloadBytes, window, slot.predecessor?.validFrom);
      slot.id = transaction.id;
      return recordSigning(transaction, listCancelSigners);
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
