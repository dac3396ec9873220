# A payment that was dropped as unpaid executes after a later one

**Found by** a model tester of the [signer order](signer-order.md). It needs no fault.

**Symptom.** A trader submits a bid that holds its whole balance and two payments 80 ms apart, and gets a deposit soon after. The second payment executed first for 112 to 176 of 600 traders.

**Cause, by reading.** Each pool dropped an unpaid transaction at its own proposal, so it could lose the first payment and keep the second. The library then resent the first.

**Fix in the library.** Once a transaction that a node accepted as new is confirmed, the library passes the accepted ones before it, except removals and replacements. One run then had 2 of 600. Those were not traced: a resend can
cross that confirmation, and another pool can still hold the first payment.

**Fix in the pool.** A proposer suspends the unpaid payment, and selects it again ahead of any later one. A pool drops it after 1 s, and a signer's last transaction first, or else after 2 s.
Dropping the successors too lost: a node that lags would drop funded ones. Unpaid transactions now hold their origin's credit for those 1 to 2 s.
[A deposit at that moment](bug-late-deposit-reorders-unpaid-payments.md) is still open.

**Tests.** `no_transaction_overtakes_one_that_an_own_block_has_left_out`, `unpayable_entry_stays_while_its_signer_has_a_later_one_for_at_most_2_s`,
`accepted_transaction_is_not_admitted_again_after_a_later_one_is_confirmed`, and `checks/reproductions/dropped-payment-is-resent-after-later-one`.

**Cost.** If a faulty node accepts a transaction and gossips only a later one, the first expires instead of executing late. And if another client gets a later transaction confirmed first, the
library can pass one that is still pending, which then executes late. One of 4,000 seeds of `random_order` shows that, and none without shared transactions: the ignored test
`order_holds_when_a_shared_transaction_is_confirmed_first`. It was not traced, nor shown on real processes.
