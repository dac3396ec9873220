import { type JonquilError, VerificationError } from "../errors.js";
import type { Hash } from "../formats/borsh.js";
import type { Transaction } from "../formats/transaction.js";
import type { Confirmation } from "../verification/confirmation.js";

/**
 * `confirmed` and `expired` are verified. After `refused` or `unknown` the transaction may still execute: submit the
 * same one again, and do not sign another.
 */
export type Outcome =
  | Confirmation
  | { status: "expired"; transaction: Transaction }
  | { status: "refused" | "unknown"; transaction: Transaction; error: JonquilError };

/** A transaction that awaits its outcome. Only the first outcome counts. */
export class Submission {
  readonly outcome: Promise<Outcome>;
  readonly submittedAt = performance.now();
  isSettled = false;
  /** A confirmed later transaction of the session, after which this one cannot execute. */
  successorId?: Hash;
  #resolveOutcome!: (outcome: Outcome) => void;

  /** `mayHaveSpread` is false only while every send of the transaction was refused. */
  constructor(
    readonly transaction: Transaction,
    public mayHaveSpread: boolean,
  ) {
    this.outcome = new Promise((resolve) => {
      this.#resolveOutcome = resolve;
    });
  }

  reportConfirmation(confirmation: Confirmation): void {
    const { time } = confirmation.header;
    if (this.transaction.validFrom <= time && time < this.transaction.expiresAt)
      this.#settleOutcome(confirmation);
    else
      this.reportFailure(
        "unknown",
        new VerificationError(`the confirming block has time ${time}, outside the window`),
      );
  }

  reportExpiry(): void {
    this.#settleOutcome({ status: "expired", transaction: this.transaction });
  }

  reportFailure(status: "refused" | "unknown", error: JonquilError): void {
    this.#settleOutcome({ status, transaction: this.transaction, error });
  }

  #settleOutcome(outcome: Outcome): void {
    this.isSettled = true;
    this.#resolveOutcome(outcome);
  }
}
