# Honest proposers built empty blocks on a loaded chain with a fee

**Found** by a model tester of the exchange, under CPU contention.

**Cause.** The fee worker needs every block between its state and the draft. It got the tip and the undecided ones, but a busy node's state trails its commits by up to a
window of heights. The worker then took the gap for a snapshot restore, and emptied the draft.

**Fix.** The job has the whole last window of committed blocks. The worker skips those that its state has.

**Test.** `draft_comes_with_a_whole_window_of_committed_blocks` in `crates/engine/tests/fee_jobs.rs`.

**Cost.** A fee job keeps up to a window of committed blocks in memory.
