# A validator that was catching up silenced the stall alerts

**Found by:** A model tester of the operator's tools, with `checks/reproductions/lagging-validator-masks-stall-alerts`.

**Symptom:** A validator returned 1,500 blocks behind, on a slow link. `OneFailureFromStall` and `ValidatorDown` resolved, and its `validators list` allowed a stop that stalled the chain. `ChainStalled` then stayed silent.

**Cause:** A node always counted itself as reachable, so it reported a higher margin than its peers, and the rules believe the highest. Its replay of old blocks also kept its commit age near 0, and the rule took the lowest.

**Fix:** A validator counts itself as down while it lacks more certified blocks than an active node may. Doing so in the whole phase `recovering` broke two tests of a node that is merely cut off. `ChainStalled` ignores the commit age of a node below the job's highest height.

**Tests:** `validator_that_is_catching_up_counts_itself_as_down`, and the case of a replay in `deploy/alerts.test.yml`.

**Cost:** A validator that lags for a moment reports a margin that is one too low. The alerts use the other nodes then.
