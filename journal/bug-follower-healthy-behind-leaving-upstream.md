# A follower was healthy while its only upstream was leaving

**Found by:** A model's reading of [the refusal of a leaving validator](bug-removed-validator-drops-submissions.md).

**Symptom:** While a removal waited for a validator that was down, the follower of the leaving one refused 38 submissions in 4 s, and `/healthz` was 200. A load balancer would have kept it.

**Cause:** The feed announced the engine's phase, which stays `active`.

**Fix:** A leaving validator announces `syncing`, whose refusal is also `NodeBehind`. A follower prefers its other upstreams, and is `stalled` without one. The messages are unchanged.

**Rejected:** Announcing `stalled`, which cancels the disk delay that the other upstreams report.

**Tests:** `follower_is_stalled_while_its_only_upstream_is_leaving`; the script `follower-healthy-behind-leaving-upstream`.

**Cost:** For those 12 s at most, such a follower also denies no transaction, and one that starts stays `recovering`. After the change it is stalled in any case.
