# A repeated `parameters submit` reported an ignored change as applied

**Found by:** Two model testers, of the exchange and of the operator's tools, on the unchanged programs.

**Symptom:** Execution ignored a change because an order preceded it, and `submit` failed. After any later change, the same `submit` exited with 0.

**Cause:** The outcome was inferred from the latest parameters, and a later epoch, which makes that impossible, counted as success.

**Fix:** From rules version 6 on, a block that ignores its settings has an event, and `submit` verifies the block of the change. Without that block or that version, the
state decides until the next change, and the outcome is then reported as unknown. Equal settings would not prove it, because a later change may have set them.

**Test:** `repeated_submission_reports_whether_that_change_has_applied` in `crates/rpc/tests/end_to_end/markets.rs`.

**Cost:** `submit` downloads one block. Its repetition fails for an applied change whose block is pruned or older than version 6, once another change has followed.
