import type { Signer } from "../formats/keys.js";
import { isRemoval, type Operation } from "../formats/payload.js";
import { signPayload, type Transaction, type ValidityWindow } from "../formats/transaction.js";
import type { Reader } from "../reader.js";
import { queueSigner } from "./signer-queue.js";
import { type AccountOptions, drawRandomU64, type SigningOptions, signWithClock } from "./signing.js";
import type { Outcome } from "./submission.js";
import type { Submitter } from "./submitter.js";

/** Signs transactions that execute in the order of the calls, whatever nodes and proposers do. */
export class Session {
  readonly #sessionId = drawRandomU64();
  #previousValidFrom = 0;

  /** Use `Client.openSession`. */
  constructor(
    private readonly submitter: Submitter,
    private readonly reader: Reader,
    readonly signer: Signer,
    private readonly accountOptions: AccountOptions,
  ) {}

  /** Two calls make two transactions, which both execute. To retry, submit the same one again, to the same client. */
  async signOperation(operation: Operation, options: SigningOptions = {}): Promise<Transaction> {
    const { reader, accountOptions } = this;
    return signWithClock(
      reader.clock,
      [reader],
      operation,
      { ...accountOptions, ...options },
      (window, bytes) => this.#appendTransaction(window, bytes, isRemoval(operation)),
    );
  }

  /** Signs and submits. The result has the transaction, for a resubmission after `refused` or `unknown`. */
  async submitOperation(operation: Operation, options?: SigningOptions): Promise<Outcome> {
    return this.submitter.submitTransaction(await this.signOperation(operation, options));
  }

  async #appendTransaction(window: ValidityWindow, payloadBytes: Uint8Array, isRemoval: boolean) {
    if (window.validFrom <= this.#previousValidFrom) {
      throw new RangeError(
        `validFrom ${window.validFrom} must exceed ${this.#previousValidFrom}, that of the previous transaction; use another session`,
      );
    }
    this.#previousValidFrom = window.validFrom;
    const [sessionId, { chainId }] = [this.#sessionId, this.reader];
    const queue = this.submitter.getSessionQueue(this.signer.address, sessionId);
    queue.order.signSkip ??= (skipWindow, after, isNeeded) =>
      signPayload(
        queueSigner(this.signer, isNeeded),
        chainId,
        { sessionId, after },
        skipWindow,
        new Uint8Array(),
      );
    const slot = queue.order.reserveSlot(window, isRemoval);
    try {
      const sequencing = { sessionId, after: slot.predecessor?.validFrom };
      const transaction = await signPayload(
        queueSigner(this.signer),
        chainId,
        sequencing,
        window,
        payloadBytes,
      );
      slot.id = transaction.id;
      return transaction;
    } catch (error) {
      queue.reportSigningFailure(slot);
      throw error;
    }
  }
}
