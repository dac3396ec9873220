# Two read errors made archived blocks `HistoryPruned`

**Found by:** A model tester of the archive.

**Symptom:** The only copy of an object in a directory failed with `EIO` for a moment. Its heights left the catalog, and lookups got `HistoryPruned` until the next import, up to 60 s later. An import took an unreadable manifest for a damaged one, and ended without it.

**Cause:** A repeated read error beside a readable marker counted as proof of a loss. That was the only way to make the backfill fetch a block with a bad sector.

**Fix:** A read error still counts as a lost copy, which another copy replaces. Without one, the heights stay archived for reads, and count as missing only for the backfill. The repair is repeated every 5 s, and succeeds when the error ends or a peer has supplied the blocks. An unreadable manifest fails the import.

**Rejected:** Treating it as a bucket's error response, because nothing would then fetch the blocks of a bad sector.

**Tests:** `transient_read_errors_remove_no_archived_height`, `unreadable_only_copy_is_replaced_after_a_backfill` and `refused_or_unreadable_manifest_fails_an_import`.

**Cost:** If the error is permanent and no peer has the blocks, `jonquil_archive_failures_total` rises, and a deletion in that bundle waits, until the operator replaces or removes the file.
