# The client avoided honest nodes

**Problem.** At 100 validators with a 400 ms interval and 30 of them losing gossip, the confirm p99 was 999 ms before the
client learned to avoid nodes that drop submissions, and 3,090 to 4,350 ms afterwards. The read p99 rose from 18 ms to
3 s while commits stayed on time, and one run had 8,914 `QueueFull` refusals. So the load had crowded onto few nodes.

**Cause, from reading the code.** A transaction that a proposer lacks waits another block, which passes the 1 s resend
timeout. That counted as a drop by its first node, and three of them avoid a node for a minute.

**Change.** A late confirmation counts as a drop only if its block was proposed after the resend. The resend timeout also
grows with a block interval above 200 ms.

`scenario gossip-lag` at 16 validators does not reproduce the problem: the p99 was 924 ms before that change and 940 ms after.

**Second change.** The counters of the capped and lossy runs confirmed the crowding: half as many gossip batches as usual.
A transaction that is merely slow can also land in a block proposed after its resend, so the first rule is not enough.
The node that receives the resend knows the difference, and now says `wasPending`. A lying second node can cover for the
first, but only for the transactions that reach it. A regression test fails without this rule.

Rejected by reasoning: a cap on the share of avoided endpoints, since a client's whole region may lie; and a threshold
relative to the client's overall drop rate, which a third of liars can raise.
