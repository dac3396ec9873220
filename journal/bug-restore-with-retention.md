# Retention deleted the history of a slow restore

**Found by:** A model tester, on the unchanged programs.

**Symptom:** With `retained_blocks` on its peers, a node never finished a restore that took longer than two checkpoint intervals.

**Cause:** The history was fetched after the chunks, when its first blocks were gone, and the abort discarded all chunks.

**Fix:** The history is fetched first, from its oldest block, so it stays ahead of the retention on any link that is faster than the chain. The peers
[keep the blocks after the checkpoint](bug-restore-outlasts-retention.md) meanwhile.

**Test:** `history_is_fetched_before_retention_deletes_it` in `crates/engine/tests/sync`.

**Cost:** None.
