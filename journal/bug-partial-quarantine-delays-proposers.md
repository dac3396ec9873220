# A quarantine by one group got its honest proposers skipped

**Found by:** A model developer, in simulated runs of `corrupting-relay` with 5 of 16 validators.

**Symptom:** One or two honest validators were skipped in 7 of 12 seeds, and the p99 was 921 to 1,364 ms. With `--no-quarantine` none was, at about 350 ms.

**Cause:** Only a relay's own group sees its forgery, and it disconnected the relay. The other groups kept it as a proposer. Its group then prevoted nil in its turns and pulled its blocks, so the next proposer of that
group was 180 to 320 ms late. The other groups blamed that one. The first guess, lost gossip, was wrong: `dropping-relay` skips nobody.

**Fix:** The quarantine for another origin's forged batch keeps the session. It draws a complaint as before, and whatever that peer relays is ignored. Any other proof still closes the session.
The same 12 seeds skip nobody, with a p99 of 346 to 355 ms.

**Test:** `corrupting_relays_get_no_honest_proposer_skipped` and `other_proof_closes_the_session_of_a_quarantined_relay`.

**Cost:** Such a relay keeps its share of the CPU time, like any Byzantine validator without a proof against it.

## Open

A Byzantine validator can cause the same on purpose, by sending nothing to its group. `ignored-group` gets one or two honest validators skipped in 8 of 8 seeds, and
`validators_that_ignore_their_group_get_no_honest_proposer_skipped` is expected to fail. Four changes were tried against the disconnected relays, and none was kept:

| Change | Seeds with an honest validator skipped |
|---|---|
| 1. Every group forwards an announcement to the next proposer | 7 of 12 |
| 1, and an origin sends its batches directly to a peer that has pulled one | 3 of 12 |
| 1, and a proposer builds on a valid block that it has not prevoted | 11 of 24 |
| 1, and every block is allowed a round trip for its parent | 2 of 24, with fewer Byzantine validators skipped |

To other groups, an honest proposer among three Byzantine members that withhold its parent looks like a Byzantine one among three honest members that pretends so.
Only a tolerance above the whole delay excuses the first, and that is about the propose timeout.
