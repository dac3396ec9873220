# Refusals outlasted an overload by 4 s

**Found** by the model-written test `refusals_end_two_seconds_after_a_fivefold_overload`, which was expected to fail.

**Cause.** An upcoming proposer takes the transactions of undecided blocks out of its queues, and admission counted only the queues. In a small network every
validator is an upcoming proposer. When execution was the bottleneck, each therefore saw an empty window and admitted a whole one.

**Fix.** Admission counts all pending transactions that are not post-dated, as validators that are not about to propose always did.

**Tests.** That test, and `transactions_of_an_undecided_block_still_fill_the_window`.

**Cost.** Small networks now also reach the saturated state, whose window is smaller. These figures are from `predict` with four validators, one run each:

| Load | Before | After |
|---|---|---|
| Five times the capacity, slow execution: goodput; median confirmation of a fair cancel | 9,200 tx/s; 3.2 s | 8,500 tx/s; 1.8 s |
| 80,000 tx/s for 9 s on two cores: confirmed; median confirmation | 389,000; 916 ms | 300,000; 597 ms |
| 35,000 tx/s on two cores | No refusal | No refusal |
| The same after 3 s at 100,000 tx/s: refusals from the second second on | 0 | 708, within 3 s |

**Still open.** In the same surge, about 12% of the cancels within the fair share are refused, throughout and not only at its onset. A separate overdraft of 40% of
the unsaturated share did not reduce that, and was dropped. The likely cause is that the cancels and the orders before them exceed the credit.
