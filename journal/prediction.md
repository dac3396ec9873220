# Predicting the cluster

**Problem.** One machine predicted 80,000 tx/s where 100 two-core machines hold 25,000, and nothing but a cluster showed the
collapse past that rate. The fault simulator has no costs, and bypasses admission and the client.

## Design

The alternatives were rejected by reasoning, not built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where | A second driver, `predict` | Costs inside the fault simulator: each of its nodes has a state, a disk and a checker, and every changed delay would change what its seeds do |
| CPU time | A cost model | Timing the real calls: not repeatable, and 100 engines on one core have other cache misses than one |
| Scheduler | Runnable threads share the cores by nice weight | Strict priorities: verification at nice 5 keeps a quarter of a contended core, and the throttle measures its speed |
| Parallelism | Time slices of 1.5 ms, the shortest link delay | One simulated transaction for several real ones: batches, fragments and queue limits count transactions |
| Load and report | Those of `jonquil load` | Its own: the figures would not be comparable |

## Sources of the costs

| Costs | Source |
|---|---|
| A batch of `n` signatures, 36 µs × `n`^0.76 | Fitted to the medians after a sleep in [transaction-verifier.md](transaction-verifier.md) |
| Engine, 3.9 µs per transaction; execution, 4.3 µs | The thread samples of a healthy run at 100 validators. The split of the engine's share is a guess |
| Execution step, 4 µs; helpers | The sweep and helper tables of [execution-speed.md](execution-speed.md) |
| Socket calls; RPC, index and client | [transport.md](transport.md); [confirmation-path.md](confirmation-path.md) |
| fsync, 2 ms | From the prevote quorum to the sent precommit, at 100 validators |
| Packet bytes, 4 ns | The floor program's cores at 20,000 and 60,000 tx/s |
| Reserved cores, 0.2 | A guess |
| Packet, wake-up, contention | Fitted below |

## Fitting

All runs are single runs with seed 0, 100 validators and 100,000 accounts, of 8 to 30 s; the real ones took 30 to 120 s. They had the gossip,
admission and consensus of 0.1.0. From step 2 the engine was split into parts and the pool ordered a signer's transactions by `valid_from`.
The client was a model of the old library: a resend after 1 s or more, suspensions and the retry budget, without its send window.
Commit `7ed56fa` has that client, and takes the last step's values through `--cost`. Cells are confirm p50 / p99 in ms.

| Step | 20,000 | 25,000 | 30,000 | 60,000 on 4 cores |
|---|---|---|---|---|
| Cluster | 432 / 617 | 442 / 688 | 779 / 1,650 | 450 / 621 |
| 1. Unfitted: packet 140 µs, wake-up 10 µs, constant host speeds | 435 / 589 | | 518 / 768, at a 135 ms interval | 533 / 769 |
| 2. Execution helpers, deferred pool removal, hosts at half speed in 5% of their seconds | 835 / 1,490 | 1,510 / 3,150 | | 776 / 1,550 |
| 3. Costs × 1.25 in 20% of the seconds instead | 455 / 626 | 990 / 2,150 | | 464 / 667 |
| 4. Packet 100 µs, wake-up 25 µs | 419 / 571 | 440 / 621 | 863 / 1,890 | 436 / 618 |

Step 1 already collapsed at 40,000 tx/s, with 20% refused. Step 2 was meant only to add repairs. That five briefly slow hosts double the
frames of all 100 was unexpected.

**These four columns are therefore fitted, not predicted,** and with them the saturation on two cores, between 25,000 and 30,000 tx/s.
The process used 0.66, 0.78, 0.88 and 1.57 cores, against 0.68, 0.80, 0.84 and 1.44 on the cluster.

## Predictions

No cost was changed for these runs, or after them. The cluster's results were known beforehand.

| Run | Figure | Cluster | Simulator |
|---|---|---|---|
| A steady 40,000 tx/s | Refused | 13% | 15% |
| | Gap p99 | 1,460 | 1,660 |
| | p99 of the accepted | 6,030 | 10,600 |
| | Confirmed per s; the cluster's at a 170 ms interval | 33,300 | 30,100 |
| 30,000 with `tick` and `min_age` of 40 ms | Confirm; gap p99 | 519 / 866; 313 | 506 / 704; 213 |
| 45,000 on 4 cores | Confirm; gap p99 | 409 / 564; 229 | 411 / 563; 227 |
| 72,000 and 80,000 on 4 cores | Confirm | Not run | 498 / 714 and 602 / 1,060 |
| 33 frozen, europe among them | Confirm p99 from 5 s later | 746 to 791 | 728 |
| Ten validators at 0.6 of the speed, 20,000 | Confirm; refused | Not run | 674 / 3,040; 0.9% |

Four cores saturate just above 72,000 tx/s, which is 20% above the highest rate that the cluster held. The cluster's next step was 150,000.
In the collapse a validator sends 2,640 frames a second, against 900 at 20,000 tx/s.

**The repairs of healthy runs depend on the hosts, and the defaults give those of quiet ones.** The cluster repaired 0.2 million per 120 s in one short run,
and 1.0 and 2.4 million in runs with a p99 of 698 and 966. Scaled to 120 s, the simulator repairs 0.13 million at 20,000 tx/s and 2.9 million
at 25,000. With `--cost contention_factor=1.5` it repairs 4.4 million at 20,000, with 470 / 762 and nothing refused. A design should pass with both values.

The tunnel takes 0.28 cores at 20,000 tx/s, against 0.4 or more on the cluster, so a design that adds frames may look better than it is.

## Speed

The goal was a minute on one core for 10 s at 40,000 tx/s. **It takes about seven.** Sharing signatures and execution leaves 100 real pools, and
40 million insertions with their removals. The profile is flat and mostly cache misses; the largest entries are the pool's prefetches and page
zeroing, at 9% each. The machine was shared, at a load average of 15 to 100. Hence the parallel time slices: six threads ran 8 s at 20,000 tx/s in 49 s.
