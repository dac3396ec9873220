# A frozen fragment holder delayed a repair in a small set

**Found by:** A model developer, in a trace of `proposer-freeze` with four validators.

**Symptom:** After a freeze, a live proposer's retry failed too, and other proposals were 230 to 470 ms late.

**Cause:** The frozen validator's last gossip had reached only some peers, and it was also the holder of that fragment. A repair was escalated only after two answers without the content.
A validator without other group members asks the holder first, so it waited for that timeout, about 230 ms, and then for another peer.

**Fix:** A miss counts as shared as soon as the repair has left the group.

**Test:** `silent_holder_delays_a_validator_without_group_members_by_one_round_trip_to_the_proposer`.

**Cost:** In groups of one or two, a small repair that takes over 30 ms is also requested from the proposer and three other groups.

## Open

That cost breaks a limit of the `gossip-lag` scenario at its defaults: at most 2% of the repairs may come from the proposer. With four validators, 141 to 231 of about 1,250 did in four runs, against none in two with e1ff64c6.
With 12 validators the scenario's limit holds. The cause was read from the code, and not bisected. The tests of the scenario run with `--ignore-speed`, and so missed it.

The fix stays, because these requests fail no round, and the delay did. No rule for both was tried: a validator that is alone in its group cannot tell a frozen holder from a distant one within 30 ms.
The expected failure is `checks/known_issues/small-set-repairs-from-proposer`.
