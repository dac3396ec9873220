# `/readyz` allowed a restart that stalled the chain

**Found by:** A model tester of the operator's tools.

**Symptom:** `/readyz` was 200 on four validators, and `validators list` counted two failures to a stall. Stopping one then stalled the chain in two cases:
another had a clock that was 3 to 10 s off, or two others had no link to each other.

**Cause:** Both checks took any vote as proof that a validator can be part of a quorum. One that refuses every proposal still follows the others' prevote quorum with its
precommit, and one behind a dead link is in every certificate. The `clock` verdict began at 10 s, but a proposal is refused from 3 s.

**Fix:** At each commit, the engine scores every validator: up for a vote for the block, down for a nil prevote in its round or for a clock over 3 s from the median.
A negative score makes it `halted` in the activity report, and a validator is ready only with a positive own score. The margin counts only the validators that this node
reaches. A validator is `disconnected` while one that it cannot reach keeps voting. No vote depends on any of this.

**Wrong guesses:** Counting only prevotes for a block, as the report proposed, misses the wrong clock: above the next height, such a validator casts no nil prevote, and
prevotes the block once it has a quorum. Failing readiness for every unreachable validator with a recent vote would fail all others for 3 s after each planned stop,
so the vote must be above the heights that it can have signed while it was reachable.

**Test:** `signing_guard::participation` in `jonquil-engine`, `ends_of_a_dead_link_are_not_ready_but_the_peers_of_a_dead_validator_are`,
`readiness_needs_a_recent_vote_and_a_finished_backfill` and `validator_without_votes_is_down_only_if_it_is_unreachable`.

**Cost:** One pass over the validators per commit. Both ends of a dead link are not ready, unless they [can spare it](bug-refused-link-fails-readiness.md). `/healthz` is unchanged.
