# Tracing the critical path on 100 machines

## Problem

[Tuning by settings](cluster-tuning.md) had stopped at 387 / 545 ms (p50 / p99), and at a p99 of 1,410 for 40,000 tx/s. A temporary patch
then logged every event and action of each engine thread. Clocks were set before each run, to within about 2 ms.

Mean delays beyond the links' own, in ms, at 20,000 tx/s:

| Step | First trace | After the changes below |
|---|---|---|
| Selection; fee check | 2.4; 3.6 | 1.6; 2.0 |
| Each of three vote log fsyncs | 4.7 | 1.9 |
| Announcement to a relay; to its group | 2.1; 3.8 | Unchanged code |
| Vote to a relay; quorum to its group, with 67 signature checks | 3.4-4.4; 4.6-5.7 | Unchanged code |

The second column is from a run with hot ingress. At 40,000 tx/s a proposal took 54 ms to leave at first, and 17 later.

## Changes

Single runs of 20 to 30 s on one set of machines, not alternated. The hosts' load drifts, and one failed round decides such a p99,
so only the rows marked *alone* isolate a change, and even they are weak evidence.

| Change | 20,000 tx/s | 40,000 tx/s |
|---|---|---|
| Clocks set; relays forward before they rebuild; slow validators skipped; large ticks split; stable shares | 361 / 488 | 565 / 1,130 |
| Execution at nice 5, no extra age after repairs | 348 / 470 | 515 / 1,040, with `block_work_limit = 70ms` |
| [Early receipts](early-receipts.md), late gossip after 8 ms instead of 30, blocks of at most 6,000 | | 452 / 857 |
| Execution and verification at nice 12, *alone*. Not kept | | 443 / 843 |
| No splitting of ticks, *alone* | | 415 / 745 |
| Slow validators not skipped, *alone* | | 469 / 1,260, one failed round |
| Vote log padding, cheaper selection and fee check, runs of two, urgent verification for proposers | 330 / 458, with ten validators on one core | 410 / 704; 412 / 683; 398 / 640; 406 / 741 |
| Fat LTO, *alone* | | 395 / 636 |

- **Relays forward first.** The engine used to send its frames after a whole batch of events, so an announcement waited for its relay's own
  reconstruction and validation.
- **Slow validators.** A few hosts took two to eight times the median time per block, and every ten or twenty blocks one of them proposed or relayed.
  Timing each other's votes would have let Byzantine relays frame honest validators, so each reports only itself. A lower threshold, 1.3 times the median for
  up to a quarter, was no better: 438 / 1,460 with a failed round.
- **Splitting ticks** costs frames exactly in the bursts, so at 56 KiB per relay it lost on even load. With hot ingress it cut the repairs from 909,000 to 304,000 (at 128 KiB).
  The limit is now 192 KiB.
- **Urgent verification.** A proposer whose verification thread was starved proposed 1 to 200 transactions, and the next block was twice the size.
- **A block limit from the admission rate failed.** When it binds, the round robin over accounts starves the busy ones: 15 s at 3,000 a block.
  It also slowed the recovery from a region's failure: the slowest transaction took 2,914 ms with it, and 1,796 on a later build without it.
- **Decided blocks are validated too.** A node that learned of a decision before it had validated that block could use no descendant until it had
  executed all of them, and missed its turn. Surges had one to three failed rounds each before this change, and none in the four runs after it.
- **The page cache.** At 40,000 tx/s all was well for 40 s, until the block log's cached pages outgrew the memory that the virtual machine had touched.
  A run of 95 s had a p99 of 1,300 and 8 failed rounds. With the pages evicted and the index thread at nice 15, 98 s gave 605 and none. An earlier trial of
  the eviction had been too short to show this.

## Vote relays

| Design, 100 validators | Confirm | Propose to commit, p50 | Machine cores |
|---|---|---|---|
| Two relays per group get all votes; 80 ms blocks, 40 ms tick | 361 / 488 | 216 | 1.06 |
| Votes combined in their group, relays kept for 12 heights so that ACKs ride on data; 50 ms, 25 ms | 370 / 521 | 235 | 1.16 |

The long-term relays became the slowest nodes, and the extra hop cost more than the frames had. Relays rotate with each step again, and votes are
combined only above six groups. Combining gossip was rejected by arithmetic: it would save 120 frames a second, about 4 ms, for a hop of 4.5 ms.

## The admission window

The first design let an origin's own admissions raise its share at once, while it learned of the others' 50 to 130 ms later. Every origin could therefore take the whole unused part
of the window after each commit. 125,000 tx/s for 10 s:

| Design | Goodput | Accepted p50 / p99 | Gap p99 | Answer p99 |
|---|---|---|---|---|
| That design | 42,900 | 1,940 / 5,930 | 974 | 1,910 |
| Shares from 1.2 s of demand, binding only after the window was full | 43,900 | 1,160 / 2,590 | 648 | 1,250 |
| With the cheaper proposals above | 50,800 | 893 / 1,930 | 595 | 1,130 |
| A saturated chain uses 62% of the window | 45,300 | 682 / 1,580 | 672 | 1,080 |
| Decided blocks validated; overdraft for cancels | 56,500; 52,800 | 744 / 1,670; 723 / 1,570 | 375; 449 | 1,490; 1,190 |
| 45% of a larger window | 58,000 | 604 / 1,640 | 313 | 1,370 |
| The same, saturated after one full commit instead of four, *alone* | 52,600 | 584 / 1,100 | 356 | 752 |

A smaller window did not lower the goodput, because fewer hosts fell behind. The window of a chain that is not saturated must be much larger: with 57,000
transactions, four-core validators refused 21,000 while 100,000 tx/s began, and with 80,000 none.

## Wrong guesses

- That frames were the main cost. Slow hosts, the proposer's own work and the disk were.
- That the slow second near 400,000 transactions was a hash table's growth. No engine event showed it.

## Final runs

Build 5b813c5 with fat LTO. `docs/benchmarks.md` has the medians and the curve of goodput against offered load.

| Target | Each run |
|---|---|
| T1 | 325 / 447, 324 / 438, 325 / 438 |
| T9 at 40,000 tx/s, p99 | 658, 681, 696 |
| T11 goodput; gap p99; cancel p99 | 55,300, 52,300, 56,300; 212, 288, 303; 1,170, 1,780, 1,540 |

Shorter runs of earlier builds differed: T1a 558 to 1,090, T1b 458 with nothing refused, T2 263, T3 344, T4 331, and the slowest transaction of T6 2,914
and 1,796. Why T2 rose to 401 is not isolated.

With 133 of 400 validators killed, 45,324 submissions were refused as `RateLimited` and 1,056 as `QueueFull`, six rounds failed, and the longest gap was
1,365 ms. The cause is not isolated. The run with 200 validators gave no result, because three of the four clients missed the start time.

## Earlier runs

These are from builds up to 193acbc, before the changes above.

### Block interval and gossip tick

A frame costs these machines about 0.3 ms of CPU time, so shorter periods do not lower the latency. One run of 25 s each, with all 100 validators, before clients left lagging nodes:

| Interval | Tick | Confirm p50 / p99 | Cores of the machine |
|---|---|---|---|
| 50 | 30 | 376 / 635 | 1.24 |
| 80 | 20 | 386 / 694 | 1.20 |
| 80 | 30 | 378 / 611 | 1.12 |
| 80 | 40 | 378 / 537 | 1.05 |
| 135 | 30 | 390 / 556 | 0.99 |

One failed round decides the p99 of so short a run: a second one at 80 and 40, on a later build, had one and gave 374 / 858.

### Power loss

All validators lost power at once under load, and were restarted. The longest commit gap was 11 s, and latency was normal 12 s after the loss. `jonquil check` compared each client's history,
1,023,398 confirmations in all, with the chains of four validators, and found no violation. 73,972 submissions were refused and 2,630 expired.
