# A cancel waits behind a long run of unpaid cancels

**Found by:** A measurement for [the limits of sessions](session-limits.md).

**Symptom:** A maker sends a bid that holds its whole balance, 20 pairs of a bid and its cancel, and the cancel of a resting order. That cancel takes 2.4 to 4.8 s, against 0.1 to 1.8 s in the previous release. With 7 pairs it takes 0.1 to 0.2 s.

**Cause:** The previous release skipped a cancel at its first refusal, which [let one node suppress it](bug-reissued-cancels.md). A session now keeps the cancels. A proxy before each of four nodes showed where the time goes, in two runs:

| Time | Event |
|---|---|
| 0.1 s | The first node refuses the unpaid transactions. The client skips the bids, and resends the cancels to the next node |
| Until 1.1 to 1.4 s | That node reports the 40 skips and cancels as pending, but no block includes a run of over 16 |
| 1.4 s | Three nodes have called the first 12 cancels blocking, and the client skips those |
| Until 2.4 s | The third node reports the other 8 as pending, but refuses their skips, and the calls lack the payable cancel |
| 2.5 s | The client sends the whole remainder to the first node, and it commits |

**Open.** No fix was tried. Skipping at the first refusal would restore the older bug. The first wait needs a pool that rechecks a pending run when a client resends it, and the second a router that resends the payable cancel with a run that has just become short enough.

**Test:** `checks/known_issues/cancel-waits-behind-long-unpaid-run`. Its verdict depends on speed, so CI does not run it.
