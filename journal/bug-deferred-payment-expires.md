# With one validator, a funded payment behind an unpaid one expires

**Found by** a model tester of the fix for [a deposit between two payments](bug-deposit-lets-payment-pass-unpaid-one.md), of which it is a regression. It needs no fault, and **is still open**.

**Symptom.** One call had a bid that held the whole balance, an unpaid payment, a deposit and a funded payment, and further payments followed. The funded one expired for 4 or 5 of 5 traders.
With four validators none did.

**Cause, by reading.** The check of the draft defers the funded payment by reporting it as unpaid, which removes it from the only pool. A later payment executes, and the library then resends nothing before that.

**Possible fix, not tried.** Report deferred transactions separately, and keep them in the pool. The earlier fix stays, because its bug was a wrong order, and `Expired` is true.

**Test.** `checks/known_issues/deferred-payment-expires`.

**Cost.** None, since nothing was changed.
