# Tuning streaming on 100 machines

## Problem

The first build with credits and streaming ran at 304 / 422 ms (p50 / p99) on eight local validators, and at 484 / 1,040 on 100 two-core machines
at 20,000 tx/s. Version 0.1.0 gave 475 / 781 on the same machines (60 s, no fee), and the bare message pattern 278 / 368.

The machines used 1.36 of two cores, and still 1.01 at 5,000 tx/s. So most of the cost was per height and per frame, not per transaction.
About five machines, on contended hosts, were saturated.

## Trials

Single runs of 15 to 45 s, not alternated. The hosts' load drifted, and one failed round decides the p99 of so short a run, so differences below
100 ms in p99 mean little. The core counts are more stable.

| Change | Confirm p50 / p99 | Machine cores | Kept |
|---|---|---|---|
| Start: 50 ms blocks, 20 ms tick, two vote relays | 484 / 1,040 | 1.36 | |
| No checkpoints, also in the next seven rows | 463 / 1,230 | 1.37 | The interval now scales with the block rate |
| 40 ms tick, one vote relay | 412 / 893 | 1.23 | The tick |
| The allocator returns no memory | 428 / 1,490 | 1.32 | Yes |
| 100 ms blocks | 408 / 1,150 | 1.18 | 80 ms |
| 30 ms tick, one relay, no returned memory, 45 s | 378 / 724 | 1.19 | |
| The same without bursts, 20 s | 389 / 1,210 | 1.21 | |
| The same with 30 ms time slices for execution and verification, after a 9 s warm-up | 373 / 675 | 1.20 | No: a second trial showed nothing |
| `SCHED_IDLE` for those threads instead (three regions' clients) | 375 / 994 | 1.23 | No |
| Prefaulted heap, one relay message per step, faster vote verifier, alternating regions; 50 ms, 20 ms tick | 465 / 1,160 | 1.27 | All but the verifier |
| The same with a 30 ms tick and one relay | 392 / 728 | 1.17 | |
| The same with a 30 ms tick, two relays and long time slices | 395 / 910 | 1.25 | No |
| The same with 75 ms blocks, a 30 ms tick and default slices | 384 / 599 | 1.13 | |
| Skipped validators relay no gossip; cheaper pool and execution; 80 ms, 30 ms tick | 378 / 611 | 1.12 | Yes: repairs fell from 80,000 to 22,000 |
| The same with a 40 ms tick | 378 / 537 | 1.05 | Yes |
| The same, and clients leave lagging nodes; one round failed | 374 / 858 | 1.04 | Yes |

- **Page faults.** In the first 3 s of a load, clearing new pages took 16 to 19% of both cores, and the first second's median was about 700.
  With 512 MiB written and freed at the start, and never returned, it was about 390.
- **Votes.** A relay used to forward after 60 ms, at the quorum, and for the late votes. It now waits 140 ms and drops late prevotes. Together with the
  unaudited batch verifier, that took the consensus network thread from 0.13 to 0.09 cores. At 80 ms the verifier alone is worth 0.02, which does not
  justify letting it decide votes, so they stay on `ed25519-zebra`.
- **Two vote relays stay.** One saves 250 frames a second and 0.08 cores, but then every slow or lying relay delays its whole group.
- **Region order.** In index order, europe handed over to asia twice per rotation, 113 ms one way. Alternating the halves of the list makes the longest hand-over 74.
  It was not measured by itself.
- **A failed round moves the rotation by one run.** Without that, freezing 33 validators with a whole region failed 17 rounds, refused 11,173 submissions and disturbed
  13 s. With it: 1 round, 859 and 3 s. The frozen region's place in the rotation differed between the runs. Rounds are inherited, so the shift is a function of the round and needs no field in the block.
- **The admission window** was 1.5 times the recent rate, at least 48,000 tx/s, and at most the node's measured capacity. Contended nodes underrated that capacity, and refused
  70 to 450 transactions of a healthy run. It is now 1.2 times and 36,000, and the capacity limits only the second figure. Healthy runs then refused none, but for 15 in the run at 1,160.

## Wrong guesses

- That 50 ms blocks would win, as they do in the floor. The floor has cores to spare.
- That bursts made the tail. A flat load had the same one, from slow hosts and page faults.
- That execution and the pool could each be halved. They gave 5% and 35% ([overlays](stacked-overlays.md), [pool](pool-cost.md)).

## Result

Three runs of 120 s gave 397 / 621, 387 / 545 and 373 / 523. An earlier one gave 377 / 526, and is not counted: about 20 slow
validators had not started when the clients chose their endpoints. A steady 40,000 tx/s no longer collapses, but it is far from a p99 of 600.
Earlier builds refused 8.7% of it, and had an accepted p99 of 7,310 in the surge. The clocks drifted from 15 to 58 ms apart over the final runs, and should be set before each.

One run of 5 minutes drew a rate between 10,000 and 100,000 tx/s every 10 s, with 33 validators down from 150 s. Intervals above capacity confirmed
42,000 to 57,000 tx/s before that and 28,000 to 41,000 after. Recovery is too slow: 2 s after an overload, intervals of 11,000 to 20,000 still had a p99 of 560 to 1,270 by second,
and one of them refused 367 submissions. The chain stalled at about 262 s, which left 32,460 unresolved. A 34th machine was lost during the run, which is the likely cause.

[critical-path.md](critical-path.md) continues this work.
