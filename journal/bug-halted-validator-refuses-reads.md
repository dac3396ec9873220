# A halted validator refused reads once the others had resumed

**Found by:** A model tester of the operator's tools, on the unchanged programs.

**Symptom:** From 5 s after its last block, a validator at its `halt_height` answered every latest read with `NodeBehind`, although it would never catch up.

**Cause:** The certificates of the others made its phase `syncing`, which took precedence over `halted`.

**Fix:** `halted` comes first, as on a follower.

**Test:** `node_recovers_at_its_halt_height_although_the_others_have_passed_it` in `crates/engine/tests/catch_up.rs`.

**Cost:** Its reads grow old. A client without `minHeight` must compare the block time with a clock, as in a stall.
