# One call with two skips panicked every validator

**Found by:** A model tester of the core, on the unchanged programs.

**Symptom:** On a chain with a fee, one `sendTransactions` call with two skips and their post-dated successors, interleaved by `valid_from`, was
accepted and gossiped. One second later every validator exited with `slot is occupied`, and again after each restart.

**Cause:** `finish_audit` collected the slots of the unfunded entries, and then removed them one by one. The first removal gave the second skip a
post-dated successor, which moved that skip to another slot.

**Fix:** The audit looks each entry up by its `EntryId` when it visits it, and decides only then whether it is funded.

**Test:** `audit_survives_a_removal_that_gives_another_audited_skip_a_post_dated_successor` in `crates/mempool/tests/pool/fees.rs`.
`invariants_hold_after_each_random_operation` also finds it, and checks every index and sum of the pool after each operation.

**Cost:** None.
