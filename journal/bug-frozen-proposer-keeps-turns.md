# A frozen proposer got further turns

**Found by:** A model that audited the test history. Two tests had been loosened when the default interval became 40 ms.

**Symptom:** Three freezes failed five rounds with 16 validators. With four, five freezes failed 25 to 28.

**Cause:** The schedule of a height read the record of the block one window below it, so a suspension began 12 heights after the failed round. With four validators that left three more turns.
Also, the election skips at most `f` by their failure counts, so a validator that had failed often and had recovered displaced the one that was down now.

**Fix:** From rules version 6, a schedule reads the suspensions of its parent. They change only when a round fails, which voids all heights in flight anyway. The skipped validators are
ranked by the height of a failure that is too recent to show as an absence, then by being absent, and then as before.

An early proposal can arrive before its parent. Its round tells how many rounds have failed at the next height, so it is admitted by the schedule that follows from that. A lagging node can predict wrongly.
It therefore checks each block against the true parent, prevotes early only if the signer is the header's proposer, and checks its admitted proposals again at each commit.

**What failed:** Ranking all recent failures equally, by their counts. A live validator once failed the retry, and the frozen one then got two more turns.

| Run | Failed rounds before | After |
|---|---|---|
| Simulated, 16 validators, three freezes | 5 | 3 |
| `proposer-freeze` on four real validators, five freezes | 25 to 28 | 5 and 6, with the [repair fix](bug-silent-holder-delays-repair.md) |

**Test:** `frozen_proposer_costs_one_round_and_less_than_the_propose_timeout` and `each_outage_fails_one_round_whatever_the_earlier_failures`.

**No fix exists for the first round.** `proposer_that_freezes_in_a_short_rotation_fails_no_round` requires that a validator which freezes during its own announcement fails no round at all. It now fails one, at its next turn, which can be
the next height: rotations are shuffled. Only that turn's parent could move it in time, on the word of one proposer, and a Byzantine one could then pass the turn to its accomplices for good.

**Cost:** The gossip is aligned to the earlier proposers until the retry commits. A Byzantine proposer that fails its round displaces another skipped validator for about two windows, and its own suspension doubles each time.

A late censor then spread its turns over a longer time. With two of seven running `censoring-proposal` at 40 ms, one still proposed between 15 and 40 s in 5 of 12 seeds, against 1 of 12 on the last release, and the
seeds failed 27 rounds in all, against 21. In those five, none proposed from 40 to 100 s. The p99 of the first 40 s was lower in nine seeds. That is [fixed](bug-late-censor-returns.md).

## A silent region

`silent_region_keeps_the_commit_gap_within_400_ms` still fails, with five failed rounds and gaps of 468 to 599 ms in four seeds. With only a quorum left, a block takes 290 to 360 ms from its proposal to its commit,
and a failed round adds one exchange of nil prevotes. Three changes were considered, and none was built:

| Change | Why not |
|---|---|
| Nil prevotes above the next height, for an unreachable proposer | By estimate it hides that exchange, but not in the first failure, which must wait for the silence. It gives up the votes for a proposal that others relay in a one-way partition |
| A failure suspends the proposer's whole region | One Byzantine member could then move the turns of an honest region |
| The retry suspends whoever its certificate lacks | Its proposer could then skip any `f` validators |
