# What a shorter block interval costs

**Problem.** Streaming made blocks two to three times as frequent. Disk use, catch-up and the subscribers of a follower should be at most
10% worse than at 135 ms, and the block log seemed to have grown from 5.7 to 6.7 MB/s.

**Method.** One validator and one follower with 2 million accounts, data on tmpfs, on a 32-core machine with a load average of 25 to 115, so CPU
times are noisy. The first four rows replay 16 s at 20,000 tx/s from the genesis. The cores are those of the RPC threads, in one window of 4 s at
1,000 tx/s. The last row has empty blocks. The certificates of 100 validators are computed: 10.9 KB more per block.

| | 0.1.0, 135 ms | 135 ms | 80 ms | 50 ms | 40 ms |
|---|---|---|---|---|---|
| Bodies, MB/s | 5.04 | 5.04 | 5.04 | 5.04 | 5.05 |
| Receipts and events, MB/s | 1.45 | 1.44 | 1.51 | 1.56 | 1.61 |
| Block log with the certificates of 100 validators, GB a day | 568 | 568 | 578 | 590 | 599 |
| Catch-up of 320,000 transactions, CPU seconds | 3.16 | 3.41, 3.54 | 3.43, 3.45 | 3.64, 4.43 | 5.07, 4.19 |
| 5,000 account streams, cores | 0.75 | 0.13 | 0.11 | 0.14 | 0.16 |
| 1,000 block streams, cores | 0.22 | 0.21 | 0.37 | 0.58 | 0.87 |
| 500 book streams, cores | 0.14 | 0.11 | 0.19 | 0.30 | 0.39 |
| 5,000 block streams on one core: block age p50 / p99, ms | | 80 / 193 | 97 / 211 | 100 / 233 | 123 / 294 |

**Disk: +2% at 80 ms.** The guess that certificates caused the growth was wrong. They take 0.14 MB/s, against 0.08 before, and version 0.1.0
writes 6.6 MB/s under this workload too. The 5.7 came from a run with 100,000 accounts. A certificate in only every fourth block would save
1% and delay the detection of absent proposers, so it was not built.

**Catch-up: equal at 80 ms,** and 7 to 25% dearer at 50 ms, mostly in execution. Verifying the certificates of 100 validators adds an estimated 4% at 80 ms.

**Account streams** took 0.60 cores at 80 ms, because each block woke each subscriber to find that it had no entry. The dispatch thread now
looks the waiting accounts up, and wakes only those that the block names or whose idle proof is due.

**Block and book streams miss the 10%.** They get a notification at every height, so their cost follows the block rate. At saturation
several heights share one socket write, and one core delivered every block to 5,000 subscribers at each interval. Reads beside them then wait, and the
9 KB header of 100 validators is not in these runs. Delaying notifications to share writes below saturation would give up the
latency that the interval is for, and was not built.

**What failed.** Running all intervals at once, for equal noise, overloaded the machine so that no chain held its rate.
