# A confirmed payment became `expired`

**Found** by a model tester of the RPC server: a payment that several clients had resent was `expired` once its block was pruned.

**Cause.** A call that was accepted before the commit recorded its acceptance in the tracker entry that a later resend had created. `expired` then
came from the tracker alone, with no check that the blocks of the window were stored.

**Fix.** Each tracker entry has a number, and a decision applies only to its own entry. The tracker now supplies only the window. `decide_verdicts` in
`crates/rpc/src/submission/verdict.rs` decides every negative answer of every method, and needs the blocks of that window.

**Test.** `an_acceptance_from_before_the_commit_does_not_apply_to_a_resend` in `tracker.rs`, and
`an_accepted_transaction_is_expired_only_while_the_blocks_of_its_window_are_stored` in `crates/rpc/tests/end_to_end/negative_answers.rs`.

**Cost.** A transaction that really expired is `HistoryPruned` once its window is pruned.
