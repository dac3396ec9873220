# One unreadable block failed every lookup that found nothing

**Found by:** A model tester of the operator's tools, from a reading of the code.

**Symptom:** After a rebuild of the index had met a damaged block that no peer could replace, the node answered `InternalError` instead of `unknown` or
`expired`, also for a window that began long after that block.

**Cause:** The index refused every negative answer while it had an unreadable height.

**Fix:** The searched history starts above the highest unreadable block, as it does above a pruned one. Only an earlier window gets the error.

**Test:** `an_unreadable_block_fails_only_the_lookups_whose_windows_it_may_be_in` in `crates/rpc/tests/end_to_end/index_coverage.rs`.

**Cost:** None.
