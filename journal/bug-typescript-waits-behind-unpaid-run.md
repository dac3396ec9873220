# A TypeScript cancel waits behind a long unpaid run

**Found by:** A model tester of the fix for [a long unpaid run](bug-cancel-waits-behind-long-unpaid-run.md).

**Symptom:** A maker sends a bid that holds its whole balance, pairs of a bid and its cancel, and the cancel of a resting order. That cancel took 3.2 to 3.8 s behind 20 pairs. Behind 400 it took 21 s, 22 s, or expired.
The tester measured 1.8 to 2.4 s and 12 to 19 s with e1ff64c6.

**Cause:** A proxy before each of four nodes showed two causes beside [that in the pool](bug-pending-run-hides-blocking-cancels.md), and the code a third:

1. `collectSends` stopped at the first skip that was not signed yet, and only then asked for it. So each call had one more skip, was refused, and caused a failover. 400 pairs took over 700 calls.
2. A blocking verdict needed `PredecessorMissing` for the successor. A node that had the payable cancel answered `pending`, until its gap timeout dropped that.
3. A run of over 32 invalid removals was no verdict by itself, unlike in Rust, and the replies to its calls counted only in order.

**Fix:** One pass starts the signing of all skips, and the verdicts are those of Rust. A skip still needs three distinct endpoints, or all, to call the removal invalid at the current floor.
The first guess was the limit of 64 transactions in a fee check, which is unchanged.

| Pairs | Before | With both fixes, 3 makers on a busy machine |
|---|---|---|
| 20 | 4.0 s in the trace | 0.9 to 1.4 s |
| 400 | 20.8 s in the trace | 1.3 to 1.4 s |

**Regression:** The first version called the signer for all skips concurrently. A model tester gave it a signer that rejects a call while another is open, as a hardware wallet does.
All calls but one failed, and each doubled its own retry delay. With 250 skips at 20 ms each, 274 of 750 orders stayed open, against none with e1ff64c6.
A session now signs one skip at a time, starts the next when that ends, and asks for a send after the last. The flush of every 50 ms sends what a slow signer has finished. No order stays open, and the last cancel takes about 7 s, against 12 s that the tester measured with e1ff64c6.
The script is `checks/reproductions/concurrent-skips-expire-cancel-of-exclusive-signer`.

**Cost:** A signer call that never returns blocks the other skips of its session until the window of the transaction behind that skip ends.

**Test:** "a run of unpaid cancels" in `abandonment.test.js`, and `checks/reproductions/typescript-cancel-waits-behind-long-unpaid-run`. The verdict of the script depends on speed, so CI does not run it.
