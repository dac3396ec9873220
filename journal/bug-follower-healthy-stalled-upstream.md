# A follower was healthy while its upstream refused every submission

**Found by:** A model tester, on the unchanged programs.

**Symptom:** The only upstream reached no quorum but still received each block. The follower answered `/healthz` with 200 and refused every payment.

**Cause:** A `stalled` upstream counted as synchronized, which sufficed for `active`.

**Fix:** A follower is `active` only while an upstream is.

**Test:** `follower_is_stalled_while_no_upstream_accepts_submissions` in `crates/workers/tests/workers/follower.rs`.

**Cost:** After a stall, a follower is `active` only from its upstream's next heartbeat.
