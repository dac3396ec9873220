# The backfill could join two branches in one log

**Found by:** A model's reading of the code and the journal.

**Symptom:** A node with old blocks of one branch and a snapshot of another filled the gap between them, and served both as one chain.

**Cause:** A fetched block was checked only against the block above it.

**Fix:** It must also name the stored block below it. If the stored blocks link it to the tip, a mismatch stops the node as a conflicting chain. Otherwise
it rests on a certificate that retired keys may have signed, and only its page is invalid. A follower fetches no such block below its trusted
checkpoint: `block_below_the_trusted_height_never_rests_on_its_certificate_alone`.

**Test:** `gap_above_the_blocks_of_another_branch_stops_the_node` in `crates/workers/tests`.

**Cost:** Two more reads of a commit record per fetched block. Without a checkpoint, a quorum of retired keys that plants a block below a height
which no connected peer supplies could later stop that node, until [that was fixed](bug-planted-block-stops-node.md).
