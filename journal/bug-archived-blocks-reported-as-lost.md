# `HistoryLost` fired for heights that the node's archive had

**Found by:** A model tester of the operator's tools, on the unchanged programs.

**Symptom:** A validator that retained more blocks than its peers lost its disk. It served every receipt from its archive, but logged `history is lost` and met the condition of the alert.

**Cause:** Every height of `retained_blocks` that the block log lacked counted as missing.

**Fix:** One that the archive has, and that no start reads, is still fetched from the peers, but counts for neither the log nor the metrics once they have denied it. At first it did not count for `/readyz` either: `bug-ready-before-backfill-loses-block.md`.

**Test:** `archived_height_is_fetched_but_missing_only_if_a_start_reads_it`.

**Cost:** A node does not copy such heights from its own archive.
