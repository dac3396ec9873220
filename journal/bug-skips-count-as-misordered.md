# Skips got an honest proposer skipped

**Found by:** A model tester of the core, on the unchanged programs.

**Symptom:** With one skip per ten payments, all validators complained about every proposer, and validator 0 proposed 0 of 306 blocks.

**Cause:** A skip has priority, but the proposer lists it directly before its successor. Before a payment it therefore counted as listed too late, and
before a post-dated successor as omitted.

**Fix:** The sample of a block has no skips. Their bytes, work and cost still count toward the block's room, and a late skip still excuses its successor.

**Test:** `skip_directly_before_a_payment_is_not_misordered` in `crates/engine/src/complaints/tests.rs`.

**Cost:** None. A proposer that omits a skip also omits its successor, which counts.
