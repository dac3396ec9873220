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
With seven, 659 did against 12, in one run each. With 12 validators the scenario's limit holds. The tests of the scenario run with `--ignore-speed`, and so missed it.

The fix stays, because these requests fail no round, and the delay did. The expected failure is `checks/known_issues/small-set-repairs-from-proposer`.

| Rule tried | Result |
|---|---|
| Include the proposer only if most of the block is missing, or an asked peer has answered without the content, timed out or been silent for 100 ms (de5711ff, reverted) | `gossip-lag` passed with 0 repairs from the proposer. But a model tester found that one Byzantine validator of four then gets an honest proposer skipped, as in e1ff64c6: it proposed 15 of 509 blocks |
| The same, with silence measured by votes alone | Live validators had gaps of up to 240 ms, and 2 of 8 runs exceeded the limit |
| Omit the proposer only after an escalation that showed the validator's own lag | 624 to 681 repairs from the proposer with seven validators |

Content that only the proposer has must be requested from it at once, since a complaint about a slow block allows one round trip to the proposer and 60 ms. A validator that is alone in its group cannot tell that case from its own gossip lag.
`checks/reproductions/private-gossip-skips-proposer-of-four` guards against that regression.

`gossip-lag --validators 7 --shared-misses` misses the same limit, with 266 repairs against 34 in one run.
