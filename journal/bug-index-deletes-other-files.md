# A start deleted other files in the index directory

**Found** by a model tester, from the code, and confirmed by the test below.

**Cause.** To remove indexes of other versions, a start deleted everything in `data/index` but the current one. That may be a link to a volume with other data.

**Fix.** It deletes only trees that are named after this chain, and the files of the database that 0.1.0 wrote.

**Test.** `a_start_deletes_only_indexes_from_a_linked_directory` in `crates/rpc/tests/end_to_end/index_coverage.rs`.

**Cost.** The index of another chain stays on the disk until the operator deletes it.
