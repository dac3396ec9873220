# A transaction that a later one overtook in a failover was not resent

**Found** in the work on the client's routing ([client-routing.md](client-routing.md)).

**Symptom.** The first endpoint failed with two payments, and the second refused the first and accepted the later one. The first expired after 25 s.

**Cause.** The library abandoned an overtaken transaction, because a resend would be out of order. The failed node could hold it, so it was not reported as refused either.

**Fix.** With [predecessors](bug-reorder-at-failover-in-overload.md), an honest node lets nothing overtake it. It is therefore always resent.

**Test.** `order_holds_and_every_transaction_is_resent_until_it_has_an_outcome`.

**Cost.** If a faulty node ignores the predecessor, as the proxy of the script does, the transaction executes late instead of expiring.
