# A cancel expires behind consecutive unpaid cancels

**Found by:** A model tester of the fix for [a long unpaid run](bug-cancel-waits-behind-long-unpaid-run.md), with a proxy before each node.

**Symptom:** On four healthy nodes, a maker sends a bid that holds its whole balance, 40 cancels of orders that are no longer open, and the cancel of a resting order. For a quarter of the makers that cancel expired, and the order stayed open. The tester measured a median of 0.12 s and no expiry with e1ff64c6, which skipped a cancel at its first refusal.

**Cause:** An endpoint that answers `pending` gives no blocking verdict, but counts as tried. After the last untried endpoint, the stream should wait 100 ms and start again at the active one. But `review_refusals` made the successors `Held` before it learned that the session retains the refused removal.
The timer of an overdue removal releases a held one at the next tick, which resent the stream to the same endpoint and cancelled the wait. The stream thus asked one endpoint every 25 ms until the window ended, and never got the third verdict.

**Fix:** If the session retains a refused removal, its successors stay `Blocked`, as behind any other predecessor that waits. The conditions of a skip are unchanged.

| Router | Expired, of 144 makers on four cores | Latency of the others |
|---|---|---|
| Before | 36 | 2.2 to 8.6 s |
| After | 0 | 2.2 to 8.1 s |

The expiry depends on timing: on busier cores, none of 32 expired before the fix either. The first guess was that nothing clears `tried`. The end of the wait does, but it was never reached.

**Cost:** Such a stream is resent after its `resume_delay`, and not at the next tick.

**Test:** `endpoints_are_asked_again_while_an_accepted_cancel_lacks_a_blocking_verdict`, and `checks/reproductions/cancel-expires-behind-unpaid-cancels`. The verdict of the script depends on timing, so CI does not run it.

## What remains

**The delay in Rust and Python** had [another cause](bug-pending-run-hides-blocking-cancels.md), in the pool.

**TypeScript** does not have this bug, because each invalid verdict moves its queue to the next endpoint. In the same scenario none of 96 cancels expired: they took 2.5 to 2.8 s, and up to 8.4 s on busy cores.
It is slow behind pairs of a bid and its cancel, though: 3.2 to 3.8 s behind 20, and behind 400, 21 s, 22 s and an expiry. The tester measured 1.8 to 2.4 s and 12 to 19 s with e1ff64c6.
By the code, and without a trace: `#checkFees` resends 64 transactions at a growing interval, each invalid verdict resends all retained ones, and `extendRun` lacks Rust's rule for over 32 invalid removals. No fix was tried. The expected failure is `typescript-cancel-waits-behind-long-unpaid-run`.
