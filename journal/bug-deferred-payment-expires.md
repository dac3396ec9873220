# With one validator, a funded payment behind an unpaid one expires

**Found by** a model tester of the fix for [a deposit between two payments](bug-deposit-lets-payment-pass-unpaid-one.md), of which it is a regression. It needs no fault.

**Symptom.** One call had a bid that held the whole balance, an unpaid payment, a deposit and a funded payment, and further payments followed. The funded one expired for 4 or 5 of 5 traders.
With four validators none did.

**Cause.** The check of the draft deferred the funded payment by reporting it as unpaid, which removed it from the only pool. A later payment executed, and the library then resent nothing before that.

**Fix.** The check has a third verdict, `Deferred`, which keeps both payments in the pool. The next block has them in order.

**Tests.** `deferred_transaction_leaves_the_block_and_is_not_reported_as_unpaid`, and `checks/reproductions/deferred-payment-expires`.

**Cost.** None.
