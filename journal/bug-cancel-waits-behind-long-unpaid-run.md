# A cancel waits behind a long run of unpaid cancels

**Found by:** A measurement for [the limits of sessions](session-limits.md).

**Symptom:** A maker sends a bid that holds its whole balance, 20 pairs of a bid and its cancel, and the cancel of a resting order. That cancel took 2.4 to 4.8 s, against 0.1 to 1.8 s in the previous release. With 7 pairs it took 0.1 to 0.2 s.

**Cause:** The previous release skipped a cancel at its first refusal, which [let one node suppress it](bug-reissued-cancels.md). A session now keeps the cancels. A proxy before each of four nodes showed where the time goes, in two runs:

| Time | Event |
|---|---|
| 0.1 s | The first node refuses the unpaid transactions. The client skips the bids, and resends the cancels to the next node |
| Until 1.1 to 1.4 s | That node reports the 40 skips and cancels as pending, but no block includes a run of over 16 |
| 1.4 s | Three nodes have called the first 12 cancels blocking, and the client skips those |
| Until 2.4 s | The third node reports the other 8 as pending, but refuses their skips, and the calls lack the payable cancel |
| 2.5 s | The client sends the whole remainder to the first node, and it commits |

**Fix:** When verdicts make the router skip a part of the run, it resends all waiting removals of the session, and not only the one that needs a new skip. One call then has the remaining run and the payable cancel, which ends the second wait. The conditions of a skip are unchanged.

| Router | Latencies, on a busy machine |
|---|---|
| Before | 2.4 to 5.9 s in 9 samples |
| Resends the waiting removals | 1.3 to 1.5 s in 22 of 24, and 2.1 and 3.1 s |
| Resends the whole stream; not adopted, because it uses up the sends of payments | 1.3 to 1.4 s in 11 of 12, and 3.0 s |

**The first wait** ended with a [later fix](bug-pending-run-hides-blocking-cancels.md), in which the pool rechecks a pending run when a client resends it. Skipping at the first refusal would restore the older bug.
Each outlier was the first maker after the start of the nodes, and none was traced.

**Cost:** One more send of each waiting removal of the session for each reply that causes such a skip.

**Test:** `skip_of_a_blocking_cancel_is_sent_with_all_pending_cancels`, and `checks/reproductions/cancel-waits-behind-long-unpaid-run`. The verdict of the script depends on speed, so CI does not run it.
