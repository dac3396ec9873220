# `recover blocks` failed on a follower that lacked nothing

**Found by:** A model tester of the operator's tools, on the unchanged programs.

**Symptom:** The command repaired a follower that had begun with a snapshot, and then exited with 1 for the heights below that snapshot.

**Cause:** It counted missing heights from 1 on every node, although a follower without `archive` keeps none below its lowest one.

**Fix:** It counts as the running node does. It still copies older blocks, because the procedure for a state mismatch restores a snapshot and then imports them.

**Test:** `import_of_a_follower_copies_older_blocks_but_counts_none_as_missing`.
