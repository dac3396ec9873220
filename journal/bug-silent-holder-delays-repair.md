# A frozen fragment holder delayed a repair in a small set

**Found by:** A model developer, in a trace of `proposer-freeze` with four validators.

**Symptom:** After a freeze, a live proposer's retry failed too, and other proposals were 230 to 470 ms late.

**Cause:** The frozen validator's last gossip had reached only some peers, and it was also the holder of that fragment. A repair was escalated only after two answers without the content.
A validator without other group members asks the holder first, so it waited for that timeout, about 230 ms, and then for another peer.

**Fix:** A miss counts as shared as soon as the repair has left the group.

**Test:** `silent_holder_delays_a_validator_without_group_members_by_one_round_trip_to_the_proposer`.

**Cost:** In groups of one or two, a small repair that takes over 30 ms is also requested from the proposer and three other groups.

## Repairs from the proposer

**Found by:** A model's run of the `gossip-lag` scenario at its defaults, which allows 2% of the repairs from the proposer. The tests of the scenario run with `--ignore-speed`, and so missed it.

**Symptom:** With four validators, 134 to 231 of about 1,250 repairs came from the proposer in five runs, against none in two with e1ff64c6. With seven, 659 did against 12, in one run each.

**Cause:** The cost above. The proposer answers first whenever it is the nearest peer.

**Fix:** Such a repair still escalates to the other groups after 30 ms. It includes the proposer only if an asked peer has answered without the content, has timed out or has been silent for 100 ms, or if most of the block is missing.
In a small set each validator sends a vote or a heartbeat every 60 ms, so silence tells a frozen holder from a distant one.

| Three runs each, on a busy machine | Result | Limit |
|---|---|---|
| `gossip-lag`, repairs from the proposer | 0, 0, 0 | About 25 |
| The same with seven validators | 36 to 49 | About 88 |
| `proposer-freeze`, failed rounds in five freezes | 5, 5, 5; before the fix 5 or 6 | |

**Failed:**

| Rule | Result |
|---|---|
| Silence measured by votes alone | Live validators had gaps of up to 240 ms, and 2 of 8 runs with four validators exceeded the limit |
| Omit the proposer only after an escalation that showed the validator's own lag | 624 to 681 repairs from the proposer with seven validators |
| No exception for a mostly missing block | A validator alone in its group asked later for a censor's private blocks. The censor's last turn was later too, which failed seed 1 of `late_censor_that_fails_its_rounds_gets_no_turn_after_its_second_suspension` |

**Test:** `validator_without_group_members_repairs_its_own_gossip_lag_without_the_proposer`, `validator_without_group_members_asks_the_proposer_for_most_of_a_block_or_after_a_peer_has_failed` and `checks/reproductions/small-set-repairs-from-proposer`.

**Cost:** The request to the proposer is up to 70 ms later if a holder has just frozen. If a holder sends heartbeats and no replies, it waits for another peer's reply or for the holder's timeout, about 230 ms.
