# One validator could fail `/readyz` on all others

**Found by:** A model's review of [the `disconnected` verdict](bug-ready-validator-cannot-carry-quorum.md).

**Symptom:** A validator that voted through one link and refused the others made each of those `disconnected`, also in a set of 100. The manual then allowed no restart.

A model tester then showed the same without an attack, in `checks/reproductions/quarantine-fails-readiness-in-rolling-restart`: a restart ends a node's quarantines, and the others still refuse that peer.

**Cause:** The verdict did not ask whether the node needs that link.

**Fix:** It applies only if `failures_to_stall`, which counts the validators that the node reaches, is below 2. With four validators every dead link still counts, because a stop then does cost both ends their quorum.

**Test:** `one_voter_that_refuses_its_link_fails_no_readiness_in_a_large_set`.

**Cost:** In a large set, only the link metrics and the log show a dead link.
