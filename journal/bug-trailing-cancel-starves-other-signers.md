# A trailing cancel gave a flood of batches all credit

**Found by** a model tester of the [reserve for removals](bug-fair-cancels-refused.md), of which it was a regression.

**Symptom.** One signer kept eight calls open, each with 100 batches and then a cancel. That validator refused 40 of 40 payments of other signers.

**Cause.** A removal takes its signer's earlier transactions along, which were limited by their number and not by their work.

**Fix.** They may have the work of 240 typical transactions. A costlier signer takes turns like any other.

**Tests.** `reserve_for_removals_takes_no_costly_prefix`, and `checks/reproductions/trailing-cancel-starves-other-signers`.

**Cost.** In an overload, a cancel behind several large batches has no reserve.
