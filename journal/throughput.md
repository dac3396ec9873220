# Throughput of one validator

Four validators with emulated latency, 2 million accounts and the default verifier, each pinned with `taskset`. Runs of
7-10 s, on a shared 32-core machine at a load average of 25-90 whose other work also used those cores. A run that short
does not reach the full replay set or index compaction. With four validators each proposes a quarter of the blocks, and
the measured one serves 40% of the clients. The block interval was 200 ms.

## The mempool

The engine thread's profile was flat: cache misses in three hash indexes, the replay set and two B-trees.

- `hashbrown` cannot prefetch, so the indexes and the replay set use a table with linear probing, and batches of 32 are
  prefetched one level of indirection at a time.
- The lanes of accounts are linked lists. Expiry uses unsorted buckets, since almost nothing lives to expire.
- A commit records the nonces, which the next prevote needs. The transactions are removed afterwards, 1,024 at a time,
  so that neither the execution job nor a vote waits for that.

These were measured together, alternating with the build before.

| | Before | After |
|---|---|---|
| Engine thread at 60,000 tx/s, cores | 0.32, 0.25, 0.24 | 0.21, 0.16, 0.15 |
| Propose to commit p50, ms | 275, 242, 237 | 220, 206, 207 |
| Confirm p99, ms | 1,170, 801, 875 | 780, 624, 624 |
| Benchmark, 8,000 of a million: insert, ms | 11.6, 17.8 | 6.7, 9.0 |
| Commit, ms | 11.4, 13.4 | 7.2, 6.0 |
| `visit_candidates`, ms | 2.0, 1.7 | 0.5, 1.0 |
| Check, ms | 1.3, 1.3 | 1.4, 1.2 |
| Select, ms | 1.0, 1.0 | 1.4, 1.3 |

The goal was half. The thread gained 36%, and selection in the benchmark became slower.

## The curve

Latencies are p50 / p99 in ms. On two cores, the other three validators had four. Rows with one value are single runs.

| Cores | Offered tx/s | Confirm | Gap p99 | Cores used |
|---|---|---|---|---|
| 2 | 20,000 | 379 / 548 | 261 | 0.67 |
| 2 | 40,000 | 408 / 570 | 272 | 1.07 |
| 2 | 60,000 | 482 / 1,150; 414 / 574 | 314; 263 | 1.44; 1.27 |
| 2 | 80,000 | 476 / 798; 470 / 760 | 295; 303 | 1.53; 1.67 |
| 2 | 90,000 | 559 / 922 | 449 | 1.70 |
| 2 | 100,000 | 884 / 1,740, 93,000 confirmed per s | 480 | 1.79 |
| 4 | 80,000 | 459 / 713 | 306 | 1.68 |
| 4 | 110,000 | 517 / 871 | 316 | 2.06 |
| 4 | 130,000 | 678 / 1,540 | 426 | 2.35 |
| 4 | 150,000 | 133,000 confirmed per s, 11% refused | 411 | 2.58 |

Four more runs on four cores, at 110,000-150,000 tx/s, confirmed only 87,000-110,000 per second while the driver was
1.3-2.4 s late. Two cores saturate near 90,000 tx/s. Four saturate near 130,000 with CPU to spare: at 150,000 the
threads used 0.83 cores for verification, 0.55 for RPC, 0.46 for execution and 0.35 for the engine. A block of 29,000
took 120 ms from the prevote to the end of execution, so the likely limit is serial execution. **150,000 tx/s was not
reached.**

Verification now has one thread less than the cores, at most four. They share one 4 ms timer, so that more threads do not
mean smaller batches.

## The load driver

- A signature uses the next scalar as its nonce, and 64 points are compressed together. Addresses are cached for 2
  million accounts. Signing threads used 2.2 cores at up to 250,000 tx/s; the old cost was 35 µs per transaction.
- Each client thread has its own runtime and connections. That took the dispatch thread from 0.49 to 0.16 cores at
  80,000 tx/s, and did not by itself lower the client threads' time. They now need 24-30 µs per transaction.
- One process offered 150,000 tx/s with a send lag p99 of 30-220 ms, on 4.4-5 cores beside signing.
- The report of 25 s at 20,000 tx/s went from about 1 MB to 122 KB.

## The confirmation path

Cheaper hashers, SIMD hex and base64, and one lock per notification took the dispatch thread from 0.06 to 0.03-0.04 cores
at 60,000 tx/s. The client threads gained under 10%, which is within the noise. The time from the commit to the client
was not measured again. A longer `MIMALLOC_PURGE_DELAY` made no clear difference in one pair of runs.

## Six minutes at 20,000 tx/s

Four validators on two cores each, with `retained_blocks = 512`, one run. The busiest one's RSS was 449 MB after 15 s, and
497-525 MB from the third minute on. The block log stayed at 1.0-1.2 GB. The confirm p99 of each second followed the
machine's load average: 509-646 ms in the last 70 s, at a load of about 30 and with two checkpoints, and up to 3.3 s with
21,527 refusals at a load of 60.

One cost grew: index compaction used up to 0.17 cores over 15 s, because each fourth run of 200,000 random keys rewrote the
whole level. It now waits for 16 runs. That change was not measured by itself, and a lookup on the disk reads more tables.

## Cost of followers, streams, set changes and the other features

Commit 9cedfe8, before those features, against b6cdada. Three alternating runs of
`jonquil localnet --validators 4 --accounts 2000000 --rate 20000 --duration 20s` on an otherwise idle 32-core AMD EPYC
without AVX-512 IFMA. Both builds had their default `transaction_verifier` changed to `zebra`. Every run confirmed all
400,000 transactions.

| | 9cedfe8 | b6cdada |
|---|---|---|
| Confirm p50, ms | 355, 353, 357 | 360, 365, 362 |
| Confirm p99, ms | 504, 503, 504 | 509, 520, 510 |
| Propose to commit p50, ms | 178, 178, 180 | 178, 178, 180 |
| Propose to commit p99, ms | 207, 207, 208 | 207, 207, 208 |
| Cores per validator | 0.83, 0.82, 0.90 | 0.81, 0.85, 0.90 |
| Peak RSS, MB | 525, 530, 534 | 575, 584, 572 |

Consensus latency and CPU use did not change. The median confirmation is 7 ms (2%) slower, and the ranges do not overlap, so the
time is added before the proposal or after the commit. The cause was not isolated, nor that of the 45 MB.

## At 100 validators

The curves are in `benchmarks-0.1.0.md`. One machine had predicted 80,000 tx/s on two cores, and the machines hold 25,000.
The wrong guess was that a validator's cost does not depend on the size of the network: at 30,000 tx/s one machine showed
0.85 cores in the validator (0.34 verification, 0.15 engine, 0.15 execution, 0.15 sockets) and 0.5 in the tunnel, which pays
per frame. Past that, late verification causes repair and pulls, and the frames triple.

| Tried at 40,000 tx/s on two cores, 30 s each | Confirmed |
|---|---|
| Four lanes per region (120 s) | 70% |
| One lane | 76% |
| One lane, 40 ms tick | 84% |
| 50 ms tick, 40 ms minimum age, 250 ms blocks, no fragment broadcast | 85% |
| Defaults, with the congestion signal of gossip | 84% |

Sixteen four-core validators confirmed about 90,000 tx/s whether 100,000, 125,000 or 150,000 were offered. Without the
fragment broadcast it was 90,000, and with `block_work_limit = 250ms` as well, 83,000. So neither the upload nor the block
size is the limit; the cycle from one precommit to the next is. Proposing on the prevote quorum would save only about 45 ms
of its 340.

The features' cost at 100 validators is within the noise. Confirm p50 / p99 of 45 s runs, alternating on two sets of machines:
`9cedfe8` gave 414 / 572, 411 / 598 and 408 / 584, and `3fc2e23` gave 416 / 583, 419 / 677, 410 / 573 and 410 / 705. The 677 run had
`checkpoint_interval = 256`. In consecutive 120 s runs the later build gave 427 / 711 and the earlier one 421 / 706.

Worse runs, of 30 s each and before the congestion signal. On two cores, 30,000 tx/s confirmed 98.3%, 60,000 confirmed 50% and
80,000 confirmed 37%. Sixteen four-core validators had a p99 of 1,390 ms at 60,000 tx/s, from a slow first six seconds, and
confirmed 97% of 75,000. A 10 ms tick at 150 ms blocks gave 674 / 1,310 while files were being copied to the machines.
