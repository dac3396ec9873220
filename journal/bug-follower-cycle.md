# Followers that listed each other delayed payments

**Found** by a model tester of the followers: an unpayable transaction made a follower avoid its validator.

**Cause.** The transaction returned through the cycle and was answered `pending`, so the validator's refusal looked like a fault.

**Fix.** A duplicate from the feed is refused with `NodeBehind`, which hides no other refusal, once the open delivery has gone to a second upstream or
is 300 ms old. Until then it waits for that delivery's result: a model tester of this fix showed that two followers of one follower otherwise refuse
each other's copies. An unconditional wait lost, because the waits of all paths through a cycle add up to more than the admission timeout. A
transaction that may be in a skipped block no longer counts against its upstream either.

**Test.** `a_duplicate_shares_the_result_of_a_client_and_ends_a_cycle_at_once` and `skipped_blocks_do_not_count_against_an_upstream` in
`crates/follower/src/forwarding/`.

**Cost.** Followers that prefer each other to their validators delay each transaction by 300 ms.
