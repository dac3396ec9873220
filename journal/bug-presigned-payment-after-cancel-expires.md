# A payment that was signed before an unfunded cancel, and sent after it, expires

**Found by** a model tester of the fix for [unpaid payments](bug-unpaid-payment-executes-after-later-ones.md), of which it is a regression. It needs no fault, and **is still open**.

**Symptom.** A trader sent a bid that held its whole balance and the bid's cancel. 100 to 400 ms later it sent a payment that it had signed first, and a new one. Both could pay.
The first expired for 6 or 7 of 16 traders, and executed after the second for 4 more.

**Cause, by reading.** `crates/exchange/src/draft_order.rs` also drops what arrives between the proposal and the local commit of the cancel's block, and keeps its successor.
The library then resends nothing that a confirmed transaction has passed.

**Possible fix, not tried.** Compare the order of arrival of the payment and the cancel in the pool, instead of heights. The earlier fix stays, because its bug reordered payments
that were sent in the order of their signing.

**Test.** `checks/known_issues/presigned-payment-after-cancel-expires`.

**Cost.** None, since nothing was changed.
