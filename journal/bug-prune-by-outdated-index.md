# `recover prune` deleted a segment by its outdated index

**Found by:** A model tester's reading of the code; a test confirmed it.

**Symptom:** After files were copied over an older copy, a segment had two indexes. The command deleted it by the shorter one, with blocks that it had to keep.

**Cause:** Only a start removed the shorter index, and the command runs without one.

**Fix:** It deletes a segment only if all its indexes lie below the height.

**Test:** `outdated_second_index_makes_retention_delete_no_later_block` in `crates/storage/tests`.

**Cost:** None.
