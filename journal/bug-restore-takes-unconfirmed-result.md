# A restore took an old result that only its source had confirmed

**Found by:** A model's review of [the checks for retired keys](bug-retired-keys-forge-sync.md).

**Symptom:** With a stolen quorum of retired keys, one peer made a node restore a false state at one of the last heights of an epoch from before rules version 5.

**Cause:** No block names those results, so the peers are polled. The restore shared the backfill's rule, which accepts what no peer contradicts, because one peer may have the last copy of a receipt.
A state has no last copy: every later checkpoint replaces it.

**Fix:** A restore needs `f + 1` validators, or all upstreams, to confirm such a result.

**Test:** `forged_decision_from_before_the_accumulator_is_rejected` was an expected failure. `checkpoint_is_restored_only_with_its_true_result` covers the true result.

**Cost:** If fewer peers have that certificate, the node syncs blocks or waits for a later checkpoint. By the code, that wait has no end if the blocks are pruned too and the chain cannot advance without this node:
a set that was replaced just before the upgrade, whose newest checkpoint is in its last window. Only current validators count as supporters.
