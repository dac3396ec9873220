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

**The last resort.** One overdue confirmation suspends a healthy node. With every endpoint suspended, requests followed the order of
preference, and so went to a silent or stalled node first. Pausing the process of the failover test at random for up to 200 ms showed
it in 28 of 120 runs. Preferring a node that has accepted a submission since its last failure left 1 of 120, probably because a stalled
node answers `confirmed` to a resend. Counting only `pending` left 0 of 240. Ranking by the latest acceptance was rejected by
reasoning: it would crowd all of a client's load onto one node.

**Proving an expiry.** The client downloaded the ID lists of a window one by one. With a 100 ms round trip, a lifetime of 25 s took
16.9 to 21.6 s of the 30 s timeout. Eight concurrent downloads take 3.8 to 6.2 s (three runs each, not alternated, on a busy machine).
On loopback they gain little: 1.0 to 2.0 s before, 0.6 to 1.6 s after. The searches for the ends of the window are still sequential.
