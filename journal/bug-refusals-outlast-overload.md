# Refusals outlasted an overload by 4 s

**Found** by the model-written test `refusals_end_two_seconds_after_a_fivefold_overload`, which was expected to fail.

**Cause.** An upcoming proposer takes the transactions of undecided blocks out of its queues, and admission counted only the queues. In a small network every
validator is an upcoming proposer. When execution was the bottleneck, each therefore saw an empty window and admitted a whole one.

**Fix.** Those transactions count when a validator admits beyond its share. Letting them also make the chain congested shortened the backlog more, but cost 23% of the
goodput in an overload.

**Tests.** That test, and `transactions_of_an_undecided_block_still_fill_the_window`.

**Cost.** These figures are from `predict` with four validators, one run each:

| Load | Before | After |
|---|---|---|
| Five times the capacity, slow execution: goodput | 9,200 tx/s | 9,200 tx/s |
| 80,000 tx/s for 9 s on two cores: confirmed | 389,000 | 335,000 |
| 35,000 tx/s on two cores | No refusal | No refusal |
| The same after 3 s at 100,000 tx/s: refusals after the first second | 0 | 3,135, within 2 s |

Undecided blocks now also [prolong a congestion](bug-fair-cancels-refused.md).
