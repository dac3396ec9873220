# A lying upstream could make a follower refuse a free nonce finally

**Found by** a model's reading of the follower, and confirmed by a unit test.

**Symptom.** If no other upstream accepted a transaction, for example in an overload, a follower reported one upstream's claim of a used or contested nonce as `InvalidTransaction`. So it did with a false claim of a future window.

**Cause.** A follower had no replay set.

**Fix.** The forwarder keeps one, and knows the nonces that it is forwarding. A claim that neither confirms is [held](bug-fee-hold-reorders-payments.md) and repeated after each block, and ends as `NodeBehind`.
So does a claim of a future window for a transaction that is already valid.

**Tests.** `a_refusal_for_a_nonce_is_final_only_if_this_node_has_seen_another_transaction_with_it` and `a_nonce_that_only_an_upstream_refuses_is_no_final_refusal`.

**Cost.** About 32 bytes per committed transaction until its window ends: 16 MB at 20,000 tx/s. A nonce that was used before the follower's start or in blocks that it has skipped, or that a post-dated
transaction holds elsewhere, gets `NodeBehind` after 1.25 s. The lead that an upstream allows a post-dated transaction remains its own claim.
