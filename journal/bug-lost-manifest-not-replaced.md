# A node never replaced its lost manifest in a shared archive

**Found by:** A model tester of the archive, on the unchanged programs.

**Symptom:** One node's manifest was lost, while the data and three other manifests were intact. `archive verify` succeeded, but that node answered
`InternalError` for 256 heights, also after a restart.

**Cause:** The repair knew only the recorded digest, and the import skipped each height of the catalog.

**Fix:** A repair removes the heights without an intact copy from the catalog, and imports the bundle again. That import reads the data, so that it does not
record a manifest whose data is lost.

**Test:** `lost_manifest_is_replaced_by_that_of_another_node` and `height_without_an_intact_copy_is_missing_until_its_object_returns` in
`crates/archive/tests/archiver.rs`.

**Cost:** A height without any copy is `HistoryPruned` after the first `InternalError`. A restored object returns with the next import, within a minute.
