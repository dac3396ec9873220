# A payment that was dropped as unpaid executes after a later one

**Found by** a model tester of the [signer order](signer-order.md). It needs no fault, and **is still open**, at a lower rate.

**Symptom.** A trader submits a bid that holds its whole balance and two payments 80 ms apart, and gets a deposit soon after. The second payment executed first for 112 to 176 of 600 traders.

**Cause, by reading.** Each pool drops an unpaid transaction by itself, so it can lose the first payment and keep the second. The library then resent the first.

**Partial fix.** Once a transaction that a node accepted as new is confirmed, the library passes the accepted ones before it, except removals and replacements. One run then had 2 of 600. Those were not traced: a resend can
cross that confirmation, and another pool can still hold the first payment. A pool would also have to drop what follows an unpaid entry.

**Tests.** `accepted_transaction_is_not_admitted_again_after_a_later_one_is_confirmed`, and `checks/known_issues/dropped-payment-is-resent-after-later-one`.

**Cost.** If a faulty node accepts a transaction and gossips only a later one, the first expires instead of executing late. And if another client gets a later transaction confirmed first, the
library can pass one that is still pending, which then executes late. One of 4,000 seeds of `random_order` shows that, and none without shared transactions: the ignored test
`order_holds_when_a_shared_transaction_is_confirmed_first`. It was not traced, nor shown on real processes.
