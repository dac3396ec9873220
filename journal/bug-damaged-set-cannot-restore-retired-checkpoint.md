# A damaged set cannot restore the last checkpoint of a retired epoch

**Fixed.**

**Found by:** A model tester of the core, in 3 of 3 runs. With the checkpoint 27 heights below the change, the chain resumed in 2 of 2. The last release stalls in both cases.

**Symptom:** Four validators with retention replaced two keys within 12 heights after a checkpoint. All restarted before the next one, each with a different damaged block. Every node stayed at height 0, for 130 s in the longest run.

**Cause, from reading:** `advance_result_check` accepts the result of a retired checkpoint only from the certificate in a later block, or from a block proof. No block includes the results of an epoch's last window,
and a proof needs a peer whose state has reached the end of that epoch. Each peer offers only its newest checkpoint, so the next restore chooses the same one.

**Fix:** A node accepts a manifest whose decision equals that of its own checkpoint, which it has skipped only for its damaged history. It would have started from that checkpoint
without any check, so this adds no trust. Once one node has restored it and executed the rest of the epoch, it proves the result to the others. Both earlier options looked for evidence from the peers, and overlooked the node's own.

A node cannot restore from itself, so the fix needs two nodes with that checkpoint, as any restart with a damaged history does.

**Rejected:**

| Option | Obstacle |
|---|---|
| Poll the peers for the result once none has proved it, as before rules version 5 | It replaces a proof against [stolen retired keys](bug-retired-keys-forge-sync.md) with testimony, and peers could force that by withholding the proof |
| Offer the older checkpoint | It may be missing, damaged or equally unprovable |
| Execute the blocks up to the change proof, which fixes the state | The restore would have to execute on a state that it does not trust yet, and discard that state after a mismatch |

**Test:** `checks/reproductions/damaged-set-cannot-restore-retired-checkpoint`.
