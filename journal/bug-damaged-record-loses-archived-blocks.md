# One flipped bit in `data/archived` lost the blocks from before an upgrade

**Found by:** A model tester of the archive, on the unchanged programs.

**Symptom:** After an upgrade and a change of the set, a damaged record made the node answer `HistoryPruned` for all archived blocks of rules version 4,
although `archive verify` succeeded.

**Cause:** The import accepted no retired header below the accumulator, so that record was the only way to those blocks.

**Fix:** The import links such blocks to later ones, from the newest down, as the backfill does. A second copy of the record was rejected, because it would not
survive the loss of the disk.

**Test:** `retired_blocks_are_imported_by_their_links` in `crates/archive/tests/archiver.rs`.

**Cost:** The import downloads the data of those bundles. As in `recover blocks`, the results of the last window of such an epoch rest on their certificates, so
a forgery needs the retired keys and write access to the archive.
