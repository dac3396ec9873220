# A blocked backlog stopped the gossip of its origin

**Found by:** A model tester of the core, on the unchanged programs.

**Symptom:** One client kept 585,000 successors of an expired transaction in every pool, for 20 fees a second. The others paused that validator's gossip
and skipped it, so its other clients' payments did not commit.

**Cause:** The 2 s timer belonged to a session's first entry, so each executable transaction with an earlier `valid_from` restarted it. Credit did not
bound the backlog, because a transaction that was even 1 ms ahead returned its credit after one window.

**Fix:** Each blocked entry has its own timer (`crates/mempool/src/pool/gaps.rs`), wherever it is in its session. The timer only pauses while the pool has
a predecessor. Only what counts toward the post-dated capacity returns its credit early.

Keeping the first entry's timer across an insertion was the first plan. It misses a gap that opens behind a front that is never empty, and one that
free, expiring predecessors close again and again.

**Test:** `earlier_transactions_of_a_session_do_not_prolong_a_gap` and `predecessors_that_never_execute_do_not_prolong_a_gap` in
`crates/mempool/tests/pool/sessions.rs`, and `only_a_post_dated_transaction_returns_its_credit_before_it_leaves_the_pool` in
`crates/engine/src/ingress/tests/sessions.rs`.

**Cost:** A transaction that is up to 500 ms ahead holds its credit until it commits, so clients whose clocks are ahead get less throughput in an overload.
