# The index of another history was trusted

**Found** by a model tester, from the code, and confirmed by the test below: a node answered `unknown` for a confirmed payment.

**Cause.** An index was named after its chain ID only, and its progress was a height. A network that is created again from the same genesis,
or a node that leaves a conflicting chain, has other blocks at those heights.

**Fix.** The progress record has the ID of its last block. If the block log does not have that block, the index claims no height and all are indexed
again. Its entries stay, because each is checked against its block.

**Cost.** An index that is ahead of a restored block log is rebuilt whole.

**Test.** `the_index_of_another_history_is_rebuilt` in `crates/rpc/tests/end_to_end/index_coverage.rs`.
