/** Proofs of receipts. */

import { decodeBase64 } from "#bytes";
import { assertVerified } from "../errors.js";
import { type Hash, hashCoder } from "../formats/borsh.js";
import type { BlockHeader } from "../formats/consensus.js";
import { type FailureReason, linkedReceiptCoder, type Receipt } from "../formats/receipt.js";
import { checkLeafIndexes, computeRoot, hashLeaf, hashListCoder } from "./merkle.js";
import type { CertifiedAnswer } from "./verifier.js";

export interface ConfirmationBatch extends CertifiedAnswer {
  transactions: { index: number; id: string; receipt: string }[];
  proof: string;
}

/** A transaction in a committed block. A failed operation is confirmed too, so check `failureReason`. */
export class Confirmation {
  readonly status = "confirmed";

  constructor(
    readonly transactionId: Hash,
    readonly header: BlockHeader,
    /** The index of the transaction in its block. */
    readonly index: number,
    readonly receiptBytes: Uint8Array,
  ) {}

  /** Throws only if the chain has a newer receipt format than this package. */
  get receipt(): Receipt {
    return linkedReceiptCoder.decode(this.receiptBytes).receipt;
  }

  /** Why the transaction changed nothing but the fee. The items of a `per_item` batch fail in `receipt.results`. */
  get failureReason(): FailureReason | undefined {
    const { receipt } = this;
    return "reason" in receipt ? receipt.reason : undefined;
  }
}

/** Returns at least one confirmation, in block order. */
export function verifyReceipts(header: BlockHeader, batch: ConfirmationBatch): Confirmation[] {
  checkLeafIndexes(header.transactionCount, batch.transactions);
  const confirmations = batch.transactions.map(
    ({ id, index, receipt }) => new Confirmation(id.toLowerCase(), header, index, decodeBase64(receipt)),
  );
  const leaves = confirmations.map(({ transactionId, index, receiptBytes }) => ({
    index,
    hash: hashLeaf(hashCoder.encode(transactionId), receiptBytes),
  }));
  const root = computeRoot(header.transactionCount, leaves, hashListCoder.decode(decodeBase64(batch.proof)));
  assertVerified(root === header.receiptsRoot, "the receipts do not match the certified receipts root");
  return confirmations;
}
