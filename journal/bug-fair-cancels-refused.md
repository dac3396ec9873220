# An overload refused cancels within the fair share

**Found by** a model's reading of the surge benchmarks, and shown by the restored test of a fivefold overload.

**Symptom.** 3,427 cancels of accounts with at most 50 tx/s were refused in and after 10 s at five times the capacity.

**Causes.** A trace of each origin's credit showed three:

1. At the onset the origins admit 2.5 s of work. The window then shrinks to 37%, so no credit was free for 2 s, not even with the overdraft.
2. Post-only orders have the priority of cancels, and used up the overdraft whenever it returned.
3. The saturation ended once the backlog had moved into undecided blocks. Every origin then took a whole window again, so the first cause recurred every 3 to 4 s.

**Fix.** Removals of accounts with at most 120 waiting go first, with the transactions before them, and have a reserve of their own. A congestion lasts while undecided blocks fill the window.

**Tried.** Refused fair cancels in `predict`, one run per seed:

| Variant | Refused |
|---|---|
| Only the lasting congestion | 1,455 |
| Only a reserve of 0.4 shares | 1,203 |
| Both, with a reserve of 1 share that is used before the ordinary credit | 0 to 60 |
| The same, deferring accounts with many orders before their cancel as the reserve shrinks | 2 to 521 |
| A reserve of 1 share after the ordinary credit | 0 to 15 |
| The same for accounts with at most 20 waiting | 40 to 137 |
| A reserve of 1.5 shares, for accounts with at most 40 waiting | 0 to 58 |
| The same with at most 250 waiting | 0 to 2 |
| The same with at most 120 waiting, kept | 0 during the surge, in four seeds |

A limit of 40 failed because the client resends a paused stream at once, which made a fair signer too large at every node. The client also reported a cancel
whose stream was waiting for a resend, and now keeps it.

**Tests.** `fivefold_overload_refuses_no_cancel_within_the_fair_share`, `removals_have_a_bounded_reserve_that_other_submissions_cannot_use_up` and
`saturation_lasts_while_undecided_blocks_fill_the_window`.

**Cost.** Cancels from many accounts can keep 1.5 windows outstanding, and leave no credit to other transactions of that node. A load close to the capacity can be refused for longer after a surge.
These single runs of `predict` had a reserve of 1 share, and a surge of 4 s:

| Validators; tx/s before and in the surge | Goodput before, after | p99 of the accepted in ms | Refused from 1 s after the surge |
|---|---|---|---|
| 4; 35,000 and 100,000 | 29,900; 31,000 | 3,370; 2,140 | 766; 124 |
| 4 with `--separate-cancels`; 20,000 and 150,000 | 29,000; 27,900 | 2,960; 2,270 | 1; 0 |
| 7; 42,000 and 100,000 | 42,200; 40,600 | 3,020; 1,640 | 528; 5,473 |
| 16; 40,000 and 150,000 | 40,200; 41,000 | 1,760; 1,360 | 6,293; 559 |
