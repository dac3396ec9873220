# A TypeScript cancel waits behind a long unpaid run

**Found by:** A model tester of the fix for [a long unpaid run](bug-cancel-waits-behind-long-unpaid-run.md).

**Symptom:** A maker sends a bid that holds its whole balance, pairs of a bid and its cancel, and the cancel of a resting order. That cancel took 3.2 to 3.8 s behind 20 pairs. Behind 400 it took 21 s, 22 s, or expired.
The tester measured 1.8 to 2.4 s and 12 to 19 s with e1ff64c6.

**Cause:** A proxy before each of four nodes showed two causes beside [that in the pool](bug-pending-run-hides-blocking-cancels.md), and the code a third:

1. `collectSends` stopped at the first skip that was not signed yet, and only then asked for it. So each call had one more skip, was refused, and caused a failover. 400 pairs took over 700 calls.
2. A blocking verdict needed `PredecessorMissing` for the successor. A node that had the payable cancel answered `pending`, until its gap timeout dropped that.
3. A run of over 32 invalid removals was no verdict by itself, unlike in Rust, and the replies to its calls counted only in order.

**Fix:** The verdicts are those of Rust, which removes causes 2 and 3. A skip still needs three distinct endpoints, or all, to call the removal invalid at the current floor.
Behind 20 pairs the cancel takes 1.4 to 1.7 s (three makers, on a busy machine). The first guess was the limit of 64 transactions in a fee check, which is unchanged.

**Test:** "a run of unpaid cancels" in `abandonment.test.js`, and `checks/reproductions/typescript-cancel-waits-behind-long-unpaid-run`. The verdict of the script depends on speed, so CI does not run it.

## Skips and pauses

Cause 1 took 21 to 23 s behind 400 pairs, mostly in the pauses after refusals. Two changes reduce that to 4.2 to 5.3 s:

- Skips are signed during a pause too, one at a time, until the signer fails. No send waits for a later skip.
- A skip is kept once its predecessor is confirmed. It had been signed again, beside its open call, which a signer that rejects concurrent calls failed.

The table has the orders of three makers that stay open in `concurrent-skips-expire-cancel-of-exclusive-signer`. Each figure is one run.

| Pairs, and time per signature | Before | Only the first change | Both |
|---|---|---|---|
| 150, 60 ms | 10, 0 | 82, 67 | 0 |
| 40, 200 ms | 19, 7 | 7, 6 | 0 |
| 15, 800 ms | 12, 16 | 12, 12 | 0 |
| 70, 200 ms, whose signing outlasts the first windows | 101, 122 | 110, 82 | 41 |

**Cost:** The second call had replaced a first one that never returned. Now any such call blocks the session until its window ends, as about half of twice as many calls did before.

**Tests:** "gets no skip signed again after a confirmation", "gets its skips signed during the pause", "signed one at a time" and "once the signer fails" in `abandonment.test.js`.

## Open

Outside a pause, each call still has one more skip, and each flush signs one. The expected failure is "gets its skips sent in one call". Three fixes were built. The first and the third took 1.3 to 2.2 s, but each of the three broke an external signer that works with e1ff64c6.
Model testers found that, and the scripts are in `checks/reproductions`.

| Attempt | Regression | Script |
|---|---|---|
| Sign all skips concurrently | A signer that rejects a call while another is open fails all but one, and each doubles its own retry delay. With 250 skips at 20 ms each, 274 of 750 orders stayed open | `concurrent-skips-expire-cancel-of-exclusive-signer` |
| Sign them one at a time, without waiting for a reply | Each confirmation changes the predecessor of the next skip, which is signed again. With 10 skips at 1.6 s each, 6 of 30 orders stayed open. One call that never returned expired all later cancels | `slow-signer-expires-cancels-behind-skips` |
| The same, but sign such a skip again beside the others | The same 6 of 30 | The same |

The [signer queue](typescript-signing.md#signer-queue) has since ended the next two.

### A signer call that never returns

A call for a skip has no timeout, and the session sends nothing behind it until the window of its transaction ends. Later cancels expire with it. A model tester saw that in 12 of 12 cases, against 6 of 12 before skips were kept after a confirmation.
No fix was tried. The expected failure is "if one signer call never returns".

### A window that ends during a signer call

The session then requests the next skip beside the open call. A signer that rejects concurrent calls fails it, and the retry waits 200 ms or more.
With `PAIR_COUNT=70 SIGNING_MS=200`, `concurrent-skips-expire-cancel-of-exclusive-signer` had 5 to 32 rejections per maker, and 45 of 210 orders stayed open. With `--control`, whose signer queues such calls, 39 did (one run each).
So the rejections explain few of them: signing the pairs takes 28 s, and the first windows of 25 s end before their skips can be signed.
No fix was tried. The expected failure is "if a window ends during a call", which shows the concurrent call.
