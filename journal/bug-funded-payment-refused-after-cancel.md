# A funded payment was refused finally after a cancel

**Found by** a model tester of the first fix for [unpaid payments](bug-unpaid-payment-executes-after-later-ones.md), which caused it.

**Symptom.** An account without a free balance cancelled with the current time as `valid_from`. For 5 s, its new payments with the default window got `InvalidTransaction`, with 980 free.

**Cause.** Admission treated each transaction with a smaller `valid_from` than such a cancel as unpaid. That time does not show which was signed first.

**Fix.** Admission and audits no longer read the notes. A proposer applies them only to what its pool held before the cancel committed.

**Test.** `removal_without_a_balance_leaves_the_earlier_transactions_of_its_signer_unpaid`, and `checks/reproductions/funded-payment-refused-after-cancel`.

**Cost.** A [late request](bug-invalid-transaction-executes-after-cancel.md) executes after the cancel again. On a chain with a fee, a proposer makes one more lookup per transaction of its draft.
