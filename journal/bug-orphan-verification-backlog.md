# Proposals on unknown parents stalled the chain

**Found by:** A model tester, on the unchanged programs.

**Symptom:** One lying validator of four proposed full blocks of forged transactions on parents that did not exist. The chain stalled, also after
that validator was killed.

**Cause:** Every admitted proposal had all its signatures queued on one FIFO thread, with no cancellation, and honest blocks waited behind them.
The execution queue was open in the same way to several valid blocks of one proposer.

**Fix:** The engine keeps the jobs, and gives the workers at most about 3,000 signatures and two executions at once. Lower heights go first, the blocks of
one height share equally, and a block waits until proposals or quorums connect it to the tip. The remainder is dropped with the block, or at its first
forged signature. Without a prevote quorum, a proposer gets one execution per parent.

**Test:** `crates/engine/tests/block_work.rs`, and the behaviour `large-orphan-proposal`.

**Cost:** A child whose parent's proposal has not arrived is verified later.
