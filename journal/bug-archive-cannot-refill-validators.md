# Blocks that only an archive follower had could not return to the validators

**Found by:** A model's reading of the code and the journal.

**Symptom:** After all validators had lost or pruned a block, nothing could copy it back.

**Cause:** Validators backfill only from validators.

**Fix:** `recover blocks` runs one pass of the backfill on a stopped node, with another data directory as its peer.

**Test:** `import_copies_what_another_directory_has_and_rejects_another_branch` in `crates/workers/tests`; `blocks_are_imported_from_another_data_directory` in
`crates/cli/tests/operations`.

**Cost:** The command reads the whole log of the node once, to find damage.
