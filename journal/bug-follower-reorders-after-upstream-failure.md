# A follower reordered a signer's transactions when its upstream failed

**Found** by a model tester of the followers: one transaction executed behind about 95 later ones.

**Cause.** The failed upstream had accepted the transaction and not yet gossiped it. The follower resent it only after 800 ms, and sent new ones to the next upstream at once.
Resending first is not enough, because the next upstream can refuse the resend and accept a new transaction.

**Fix.** Each forwarded transaction names a [predecessor](bug-reorder-at-failover-in-overload.md), which the validator enforces. If the client names none, it is the
signer's previous unconfirmed transaction. A new preferred upstream first gets the unconfirmed transactions. If a predecessor is missing all the same, the signer
pauses until the open batches have ended, and its transactions are sent again. Without the pause, each would name a refused one, and a busy signer would never recover.

**Tests.** `a_new_upstream_gets_the_unconfirmed_transactions_before_new_ones`, `transactions_behind_a_refused_one_are_sent_again_without_it` and
`a_lost_predecessor_is_resent_and_holds_back_nothing_after_a_final_refusal`; `checks/reproductions/follower-reorders-after-upstream-failure`.

**Cost.** The feed got a new version, with up to 18 more bytes per transaction. A change of the upstream repeats the unconfirmed transactions. A transaction behind a refused
one of its signer takes up to three more passes over the upstreams, and then gets `RateLimited`.
