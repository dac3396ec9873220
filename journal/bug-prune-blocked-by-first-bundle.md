# `recover prune` freed nothing on a node that began with a snapshot

**Found by:** A model tester of the archive, on the unchanged programs.

**Symptom:** A follower with a healthy archive could not start again after a full disk, because `prune` deleted no segment.

**Cause:** The bundle of its lowest height is incomplete, and is uploaded only by retention. `prune` stopped at the first segment with an unarchived height.

**Fix:** `prune` keeps such a segment and continues. A failing archive still stops it.

**Test:** `pruning_continues_after_a_segment_that_is_not_archived` in `crates/archive/tests/archiver.rs`.

**Cost:** The segments of that first bundle stay until retention deletes them.
