# A block that retired keys had planted stopped the node

**Found by:** A model's review of [the check of a filled gap](bug-unlinked-filled-gap.md).

**Symptom:** Before the accumulator, a stolen quorum of retired keys can plant blocks below a height that no connected peer supplies. When the true block above arrived, the node exited with a conflicting chain, again after each start.

**Cause:** Every stored block counted as proven.

**Fix:** If a block that is linked to the tip contradicts one of a retired set that only the backfill has stored, the node deletes that segment and fetches its heights again, now by their IDs. It deletes first, so a crash leaves a gap and never two joined branches.
A block that the node has committed or restored still stops it.

**Test:** `planted_block_from_before_the_accumulator_stops_no_node`, and `gap_above_the_blocks_of_another_branch_stops_the_node` for the other case.

**Cost:** True blocks in that segment are fetched again too. The transaction index has passed those heights, so the log asks the operator to delete it.

**Still open:** The planted blocks are served until the gap is filled. Nothing that the node holds commits to them, and asking the peers about each ancestor would take a round trip per block.
