# A restore whose history was deleted was never aborted

**Found by:** A model tester of the core, on the unchanged programs.

**Symptom:** After `validators import`, on a pruning chain with short checkpoint intervals, a new validator stayed `recovering` at height 0.

**Cause:** It followed the parent IDs down from the proof, and retention deleted the start of the history first. A restore is aborted once its awaited request has failed at every peer.
That was the first chunk, which was sent after the block requests, and those took every slot although each was denied.

**Fix:** The awaited request is sent first. The next restore starts with the IDs that are already known.

**Test:** `restore_is_aborted_if_its_history_is_deleted_and_its_block_requests_fill_every_slot` in `crates/engine/tests/sync`.

**Cost:** None.
