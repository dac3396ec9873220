# Honest proposers built empty blocks on a loaded chain with a fee

**Found** by a model tester of the exchange, under CPU contention.

**Cause.** The fee worker needs every block between its state and the draft. It got the tip and the undecided ones, but a busy node's state trails its commits by up to a
window of heights. The worker then took the gap for a snapshot restore, and emptied the draft.

**Fix.** The job has the whole last window of committed blocks. The worker skips those that its state has.

**Test.** `draft_comes_with_a_whole_window_of_committed_blocks` in `crates/engine/tests/fee_jobs.rs`.

**Cost.** A fee job keeps up to a window of committed blocks in memory.

## Empty blocks on starved cores

The script later showed 4 empty blocks while 14 scripts shared the machine. A build that logged each draft reproduced that in 5 of 6 runs on four contended cores, with 1 to 5 empty blocks; one run exceeded the script's limit of 3.
The fee worker emptied no draft. Each was empty when it was built, because all verified transactions were already in its 4 to 6 undecided ancestors. Admission
[alternated between a whole window and nothing](bug-fair-cancels-refused.md), which is fixed: 8 of 8 runs on such cores then passed, with 0 to 2 empty blocks.

With two networks on the same four cores, 5 of 16 runs still failed, and one timed out. In the 3 of those that were traced, the drafts were again empty when built, some with an empty pool: the
nodes had received or verified nothing new. A proposer has nothing else to propose then, and no accepted transaction is withheld from a block.
