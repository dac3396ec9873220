# A payment that was signed before an unfunded cancel, and sent after it, expires

**Found by** a model tester of the fix for [unpaid payments](bug-unpaid-payment-executes-after-later-ones.md), of which it is a regression. It needs no fault.

**Symptom.** A trader sent a bid that held its whole balance and the bid's cancel. 100 to 400 ms later it sent a payment that it had signed first, and a new one. Both could pay.
The first expired for 6 or 7 of 16 traders, and executed after the second for 4 more.

**Cause.** The check of a draft dropped whatever had arrived before the local commit of the cancel's block, also after the cancel, and kept its successor.
The library then resent nothing that a confirmed transaction had passed.

**Fix.** The pool decides, at the commit: it drops what arrived before the cancel (`crates/mempool/src/pool/fees/passing.rs`). Until then a proposer defers
the transactions in doubt and their successors, and keeps them in its pool.

**Tests.** `unfunded_removal_drops_the_entries_of_its_signer_that_precede_it_in_arrival_and_valid_from`, `payment_that_arrived_after_the_removal_defers_its_successor`,
and `checks/reproductions/presigned-payment-after-cancel-expires`.

**Cost.** While the cancel's block is undecided and an earlier payment is pending, the signer's further transactions wait for that commit, also cancels that can pay.
