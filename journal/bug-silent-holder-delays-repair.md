# A frozen fragment holder delayed a repair in a small set

**Found by:** A model developer, in a trace of `proposer-freeze` with four validators.

**Symptom:** After a freeze, a live proposer's retry failed too, and other proposals were 230 to 470 ms late.

**Cause:** The frozen validator's last gossip had reached only some peers, and it was also the holder of that fragment. A repair was escalated only after two answers without the content.
A validator without other group members asks the holder first, so it waited for that timeout, about 230 ms, and then for another peer.

**Fix:** A miss counts as shared as soon as the repair has left the group.

**Test:** `silent_holder_delays_a_validator_without_group_members_by_one_round_trip_to_the_proposer`.

**Cost:** In groups of one or two, a small repair that takes over 30 ms is also requested from the proposer and three other groups.
