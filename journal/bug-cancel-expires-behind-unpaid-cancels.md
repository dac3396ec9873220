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

The remaining delay had other causes, [in the pool](bug-pending-run-hides-blocking-cancels.md) and [in TypeScript](bug-typescript-waits-behind-unpaid-run.md).
TypeScript did not have this expiry, because each invalid verdict moves its queue to the next endpoint.
