# A validator never caught up after an aborted restore

**Found by:** A model tester, on the unchanged programs.

**Symptom:** A validator abandoned a restore within its history, and no peer offered so new a snapshot again. The chain stalled with three of four running.

**Cause:** The history moved the chain and the replay set ahead of the state, so the node could execute no block and take no older manifest. Peers that
withheld one chunk in turn could force such an abort, because it followed after a fixed 5 s. A padded history could also move the start of the own
checkpoint's history below the retained blocks, which made that checkpoint unusable.

**Fix:** The history goes only to the block log. The chain and the replay set take it together with the restored state, and an abort resumes the old
tip. A restore ends only once every reachable peer has failed to send its next item. The start of a checkpoint's history never decreases.

**Test:** `blocks_are_executed_after_a_restore_is_aborted_within_its_history` and `peers_that_withhold_the_last_chunk_in_turn_abort_no_restore` in
`crates/engine/tests/sync`, and `crates/workers/tests/workers/restore.rs`.

**Cost:** During a restore a validator holds 24 bytes for each nonce in use, and it inserts them in one step at the end.
