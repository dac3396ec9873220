# A second import from the same directory missed blocks

**Found** by a model tester of the operator's tools, in the first version of `recover blocks`. After a new copy into the same directory, it imported nothing and exited with 0.

**Cause.** Opening the source sealed its active segment. The next copy made that segment longer and left the index, which hid the new heights.

**Fix.** The source is read through the overlay that `check --home` uses, so no file in it changes.

**Test.** `blocks_are_imported_from_another_data_directory` in `crates/cli/tests/operations`.

**Cost.** Each import repeats any repair of its source, because none is stored.
