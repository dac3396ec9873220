# A late, voided replacement overwrote the alias of a later order

**Found** by a model tester of the exchange, in the [fix for shared IDs](bug-chains-with-shared-id-leave-order.md). The later order filled after the cancel of its chain.

**Cause.** A successful replacement passed its order's alias to whatever had the new ID. A voided one succeeds and places nothing, so that was another order.

**Fix.** A voided replacement passes on no alias.

**Test.** `aborted_batch_that_reuses_an_id_and_a_late_voided_replacement_break_no_chain` in `crates/exchange/tests/voiding.rs`.

**Cost.** None.
