# An import skipped intact blocks behind a damaged index of its source

**Found** by a model tester of the operator's tools, in the first version of `recover blocks`.

**Cause.** Only the destination's damaged indexes were rebuilt.

**Fix.** After each read of a page the source's are too, and the page is read again.

**Test.** `import_rebuilds_a_damaged_index_of_its_source` in `crates/workers/tests/workers/backfill.rs`.

**Cost.** A page with a damaged index is read twice.
