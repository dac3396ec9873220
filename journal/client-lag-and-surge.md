# Lagging nodes, and the client's backlog in a surge

## Lagging nodes

**Problem.** With 100 validators at 20,000 tx/s, about five on contended hosts ran 200 to 1,400 ms behind for seconds. The confirm p99
was 600 to 900 ms in those seconds, and about 520 in others. A client left a node only after 500 ms of lag, and returned after 500 ms.

**Decision.** A second, faster verdict that moves a busy route only within its region, and suspends the node for 8 s, doubling. The
streams move as in any failover, so the successor supplies the overdue confirmations. In the router model, lags of 200 to 1,400 ms
give a slowest confirmation below 750 ms, against 491 with no lag.

| Rejected by reasoning | Why |
|---|---|
| A shorter liveness timeout | It also moves clients to other regions, whose round trip costs more than a short lag |
| Probing the standby in every block | 20 probes per second for each healthy route. A node can only fall behind by showing fewer blocks than the interval allows, so that starts the probes |
| No limit on the moves | If the load causes the lag, it would suspend one node after another |

## Surge

**Problem.** At 125,000 tx/s the answer p99 was 5,380 ms, although a node's queue times out after 600 ms. There were three causes.

- The outbox never shed cancels and post-only orders, which are 45% of the load. They formed the backlog that each cancel waited in.
- A node left saturation when a commit found its queue empty, as the second of two close commits does.
- Each further node, and each pause of a stream, restarted a transaction's timeouts.

**Decision.** Priority goes only to signers with few unresolved transactions, whose earlier ones move along, so no cancel overtakes its order.
Both queues stay short for 1 s after a timeout. The client's timeouts count from the submission. `docs/overload.md` has the rules.

`jonquil-chaos predict` with 16 validators of 2 cores, 20,000 tx/s and 100,000 tx/s for 3 s. One seed, p99 in ms:

| Run | Answer | Accepted | Goodput, tx/s |
|---|---|---|---|
| Before | 4,050 | 4,800 | 35,947 |
| After | 1,280 | 2,750 | 40,817 |
| Before, with 85% on three nodes | 3,260 | 4,170 | 35,753 |
| After, with 85% on three nodes | 1,100 | 1,940 | 32,938 |

| Tried and not kept | Result |
|---|---|
| 4,096 priority slots instead of 2,048 | Equal on two seeds, and an answer p99 of 1,980 instead of 1,100 on a third |
| Leaving lagging nodes in an overload too | Answer 1,750 instead of 1,420, accepted 2,460 instead of 2,820 |
| A credit window of 250 instead of 400 ms | Answer 1,130 instead of 1,420, accepted 2,100 instead of 2,820, and 7% less goodput |

## Open

The targets of 1,000 and 1,500 ms are not met, and over 1% of the fair-share cancels are refused. In these runs the commit gap p99 is
still about 440 to 730 ms. A node returns no credit during a gap, so its first refusal can take the full 600 ms.
