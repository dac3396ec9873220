# Aligned blocks on 100 machines

## Question

Which block interval gives 100 validators the lowest p99 on ordinary links, on four cores and on two? `predict` gives 299 / 393 ms for aligned blocks of 40 ms, but it models neither TCP nor
the cost of a packet. Sixteen validators on one machine have a sixth of the votes and of the batches, which are what shorter blocks double.

## First answer

Commit 2ae995c without LTO, on four AMD EPYC cores without IFMA, with 0.1% loss and 20,000 tx/s. Each row is one run of 30 s, with 40 ms blocks unless stated. No round failed.
The hosts withheld 0.4 cores per machine on average, and over 2 from the worst, so differences of the p99 below 50 ms show nothing.

| Variant | p50 / p99, ms | Propose to commit | Cores | Repaired transactions |
|---|---|---|---|---|
| 40 ms | 311 / 432 | 207 / 248 | 0.80 | 438,000 |
| 50 ms; one client's send lag was high, and 8 transactions expired | 330 / 573 | 217 / 266 | 0.77 | 596,000 |
| 48 instead of 192 KB per relay and tick | 319 / 432 | 211 / 255 | 0.83 | 254,000 |
| Batches cut 14 instead of 7 ms early | 319 / 457 | 211 / 276 | 0.81 | 226,000 |
| Control: `tcp_slow_start_after_idle = 0` | 317 / 440 | 211 / 268 | 0.82 | 273,000 |
| Scheduler slices of 100 µs | 307 / 481 | 205 / 257 | 0.80 | 347,000 |
| The validator pinned to two of the cores | 322 / 442 | 214 / 272 | 0.77 | 289,000 |
| The same with those slices | 322 / 473 | 210 / 255 | 0.78 | 439,000 |
| The floor, which uses TCP and 50 ms blocks | 316 / 630 | 208 / 386 | | |

So 40 ms also suits two cores, although the kernel's network work had the other two.

`sched_setattr` lets a thread with a short slice preempt others when it wakes. For the engine, network, log, fee and RPC threads, that cut the time in the run queue by 6 to 70%,
and the median from proposal to commit by 2 to 4 ms. It was not built: the p99 showed no gain, and the call needs `unsafe`.

## Second question

With a voted route through the regions and earlier hand-overs, is the median of three runs of two minutes within 315 / 420 ms? And what do 33 censors, or a silent region, cost with 100 proposers?
The time until all of them are skipped grows with their number, so sixteen validators understate it.

## Second answer

**The target is missed, and the tail may have become worse.** These were other machines: the same build needed 25 to 60% more CPU time per thread, and the hosts withheld 0.7 to 0.8 cores from each.
The floor gave 324 / 588. The reports of us-east, with 40% of the load, were lost for all rows but the first, so those cover the other three regions. All have 0.1% loss and no LTO.

| Commit | Seconds | p50 / p99, ms | Worst window | Refused; expired |
|---|---|---|---|---|
| e0e1b0c | 120 | 362 / 557 | 1,155 | 1; 13 |
| e0e1b0c | 120 | 389 / 709 | 2,114 | 177; 136 |
| e0e1b0c | 120 | 385 / 877 | Over 1% failed | 534; 279 |
| 2ae995c, alternating with the next row | 30, twice | 397 / 627, 385 / 545 | 750, 598 | None |
| e0e1b0c | 30, twice | 393 / 733, 391 / 614 | 1,303, 782 | 124; 8, and none |

The hosts explain the median: the build that gave 311 before gives 390 here. The later changes, for which `predict` gave 12 ms at the median, showed no gain, and the p99 was higher in both pairs.
Two pairs on such hosts prove little. Suspects, none of them tested: the minimum age of 2 instead of 5 ms, the larger signature jobs, and the wait for a slot's batches.
In the first row, the slowest 1% waited 119 ms for their acceptance, against 8 ms on the first machines. So a starved endpoint is a large part of the tail, and the client does not leave it.
The check of the 100 chains did not finish within its minute; the drivers verified each confirmation and read.

| Fault, one run with all four regions | Result |
|---|---|
| Every third validator has `censoring-proposal` from second 6 | The p99 of each second stays between 970 and 2,300 until the end, 44 s later. `predict` had them all skipped after 25 s. 0.3% refused or expired. A cancel that is 20 ms ahead wins 89% of the races |
| us-east freezes at second 10 | The p99 of the accepted is 6,357 in that second, about 2,000 for four more, and then 710 to 1,600. Six rounds fail. 0.3% refused or expired |

## Third question

Does the minimum age of 2 ms cause the worse tail? Repairs depend on the spread of arrival times among 100 validators with their own clocks and hosts, which one machine lacks.
With the best setting, what are the p99 at 0, 0.1 and 1% loss, and the cost of a frozen region of 25 endpoints after a fix of the client's failover?

## Third answer

Commit 56992fd, on machines with IFMA whose hosts withheld 0.3 cores. In one run of 30 s each, a minimum age of 2 ms gave 299 / 412 with 1,055,000 repaired transactions, and 5 ms gave 301 / 404 with 901,000.
That is within the spread between runs, so the default stays. Three runs of two minutes then [met the target](../docs/benchmarks.md#ordinary-links) without a failed round.

No speed change lies between the second answer and this one: the machines made the difference. So the [regression on starved hosts](tail-on-starved-hosts.md) is neither confirmed nor excluded.
In the second run, 60% of the slowest 1% came from europe and 25% from asia. They waited 213 ms for their block, against a median of 94, and only 15 ms longer than the median for its commit.
The remaining 30 ms to the goal of 380 must therefore come from the path to the proposer. The runs without loss and with a frozen region were not made.

## Beside the first version

Sixteen validators on one idle machine, at 20,000 tx/s without a fee or loss, in three alternating runs of 30 s: commit 1f9fa78 gave 400 / 566, 399 / 559 and 397 / 559 ms, and 45b9fc0 gave
270 / 360, 268 / 356 and 268 / 356. Both used 0.9 cores per validator.
