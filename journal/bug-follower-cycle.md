# Followers that listed each other delayed payments

**Found** by a model tester of the followers: an unpayable transaction made a follower avoid its validator.

**Cause.** The transaction returned through the cycle and was answered `pending`, so the validator's refusal looked like a fault.

**Fix.** A duplicate from the feed is refused at once with `NodeBehind`, which hides no other refusal. Waiting lost, because the waits of all paths
through a cycle add up to more than the admission timeout. A transaction that may be in a skipped block no longer counts against its upstream either.

**Test.** `a_duplicate_shares_the_result_of_a_client_and_ends_a_cycle_at_once` and `skipped_blocks_do_not_count_against_an_upstream` in
`crates/follower/src/forwarding/`.

**Cost.** If two followers forward one transaction to a third within one round trip, the second tries its next upstream.
