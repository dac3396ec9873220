# The client avoided honest nodes

**Problem.** At 100 validators with a 400 ms interval and 30 of them losing gossip, the confirm p99 was 999 ms before the
client learned to avoid nodes that drop submissions, and 3,090 to 4,350 ms afterwards. The read p99 rose from 18 ms to
3 s while commits stayed on time, and one run had 8,914 `QueueFull` refusals. So the load had crowded onto few nodes.

**Cause, from reading the code.** A transaction that a proposer lacks waits another block, which passes the 1 s resend
timeout. That counted as a drop by its first node, and three of them avoid a node for a minute.

**Change.** A late confirmation counts as a drop only if its block was proposed after the resend. The resend timeout also
grows with a block interval above 200 ms.

**Not shown.** `scenario gossip-lag` at 16 validators does not reproduce the problem: the p99 was 924 ms before the change
and 940 ms after. The change has not run at 100 validators. The tails with uneven ingress, a million pending and 33
validators down may have the same cause.
