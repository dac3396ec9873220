# Benchmarks of version 0.1.0

These runs precede credits, lazy verification and streaming. `docs/benchmarks.md` has the current figures.

## Method

- **Machines.** One validator per virtual machine with 2 cores (AMD EPYC with AVX-512 IFMA) and 8 GB, and one client
  machine per region. The hosts are shared, and their speed varies by up to a factor of 2. Links are tunnelled with an MTU
  of 60,000, and the tunnel takes 0.4 to 0.7 of a validator machine's cores. Clocks are aligned to 1 to 8 ms.
- **Network.** Four regions of equal size. Round trips are about 3 ms inside a region, and between regions:

  | | us-west | europe | asia |
  |---|---|---|---|
  | us-east | 64 | 92 | 148 |
  | us-west | | 142 | 98 |
  | europe | | | 226 |

- **Load.** The built-in workload of [`jonquil load`](../docs/load.md): 2 million accounts, 20,000 tx/s, open loop, with a
  threefold burst each second. Confirm latency runs from the scheduled send to the verified proof.
- **Floor.** A program that sends only the message pattern on the same machines: no cryptography, execution, disk, client
  hop or bursts, and direct votes. In T6 its silent validators still relay, and are never elected.
- **Commits.** Runs on `b6cdada` and `933503a` had trial values of the gossip limits that `3fc2e23` then set.
- **Checks.** Each client's history went through `jonquil check`, and no honest node had a violation. In many runs the check
  of one of the four clients did not finish in its time slot; at 200 validators and at an MTU of 1,500 most did not.

## Targets

100 validators with the default configuration and 135 ms interval, 120 s per run, and every transaction confirmed, unless a row or a later
section says otherwise. Rows that name a commit were not repeated on the current code.

**The runs of T1, T2 and T6 are short:** 30 to 32 s, 20 s and 27 s, each on a new chain with a warm-up of 3 s. The first three of a list are of
`dc7b752`, which differs from the current code only in a [throttle that was then reverted](overload.md#why-it-was-reverted).
Those after the semicolon are of the current code, `d4aba4e`. All ran on the same machines, as did 9 s of the floors of T1 and T6.

| | Condition | Figure | Target | Measured | Floor | Met |
|---|---|---|---|---|---|---|
| T1 | Healthy | Confirm p50 | 420 | 454, 429, 426; 432 | 340 | No |
| | | Confirm p99 | 600 | 695, 586, 585; 617 | 476 | 2 of 4 |
| | | Commit gap p99 | 300 | 252, 210, 201; 221 | 165 | Yes |
| | | Commit gap p99.9 | 400 | 304, 266, 222; 255 | | Yes |
| | 85% through three validators, one account at 5,000 tx/s, 5,000 reads/s (`b6cdada`, 40 s) | Confirm p99; gap p99 | 600; 300 | 724; 228 | | No |
| T2 | `block_interval = 400ms`: 8,000 transactions, 2 MB | Propose-to-commit p99 | 240 | 318, 303, 299 | 209, on other machines | No |
| | | Proposer upload per block | 3 MB | 2.62 to 2.67 MB | | Yes |
| T3 | T2, and 30 validators lose 7.5% of gossip (`873fef5`) | Propose-to-commit p99 | 1.1 × T2 | 325, 378, 328 | | No |
| | | Repairs served by the proposer | 2% | 0 of 5.5 million each | | Yes |
| T4 | T2 with a million pending (`873fef5`, 50 s) | Propose-to-commit p99 | 1.1 × T2 | 438, 449 | | No |
| | | Failed rounds; peak RSS | 0; 2.5 GB | 0; 1.1 GB each | | Yes |
| T5 | Up to 8 proposers exit mid-send (`873fef5`) | Longest commit gap | 800 | 727, 827, 698 | | 2 of 3 |
| T6 | 33 validators frozen, all of europe among them | Longest commit gap | 1,500 | 604, 1,116, 667; 1,326, 927 | | Yes |
| | | Confirm p99 from 5 s later | 900 | Refused, 791, 772; 779, 746 | 585 | 4 of 5 |
| | | Commit gap p99, here with the onset | 400 | 487, 424, 567; 643, 681 | 182 | Not shown |
| T7 | [33 lying validators](#lying-validators) | Confirm p99 | 1,500 | 776 to 2,190; the worst behaviour confirms 73% | | No |
| T8 | [400 validators](#scale) | Confirm p99; gap p99 | 750; 400 | 773; 300 | | No |
| T9 | [Highest rate](#throughput) with confirm p99 ≤ 750 and gap p99 ≤ 400 | tx/s on 2 cores | 40,000 | 25,000 | | No |
| | | tx/s on 4 cores | 150,000 | 60,000 | | No |
| T10 | Recovery under load (`1e290fc`, three validators each, one run) | First vote after 60 s down | 15 s | 11, 37, 34 s | | 1 of 3 |
| | | First vote from an empty disk | 60 s | 31, 22, 41 s | | Yes |
| T11 | [125,000 tx/s for 10 s](#overload) | Gap p99; cancels; answers | 400; 1 s; 1 s | 1,430; over 1% refused or unresolved | | No |
| T12 | [Beside `commonware-consensus`](#beside-a-peer) | Propose-to-commit p99 | Lower | 275 to 283 against 365 to 404 | | Yes |
| | | Highest rate | Twice | 25,000 against 45,000 to 55,000 | | No |

The reverted throttle refused 1.3% of the first T6 run and 0.06% of the third T1 run. The latest runs of 120 s are of `4cadf5e`, before
account links made execution a fifth slower, and were on other machines:

| T1 p50 | T1 p99 | T1 gap p99.9 | T2 | T6 longest gap | T6 later p99 | T6 gap p99 |
|---|---|---|---|---|---|---|
| 425, 422, 420 | 627, 607, 600 | 432, 262, 425 | 288, 309, 284 | 682, 1,435, 645 | 946, 1,600, 831 | 400, 467, 339 |

T1's tail follows the hosts: one earlier build gave a p99 of 706 on those machines, and its ancestor 565 on quieter ones. T2's tail is the
execution of a block that holds a burst. In T6 every remaining validator is needed, so any slow one shows, and a long run meets more
of them than a short one. Submissions at its onset took up to 5.9 s in the current code, because the client tries the frozen nodes one after another.

In T4 the lookalike sender ended early, so its share of the
condition is unconfirmed. One later 45 s run on `1e290fc` was worse, with 4.6% refused in the first 20 s; the fill had
probably not finished. In T10 the clients' confirm p99, as the median of each second, rose from 607 to 649. The catch-up is bound by the CPU, and has since
been shortened: on one core of a faster machine with 10 validators, from 13.0-14.9 s to 10.1-11.0 s ([three runs each](restart.md#profiling-the-catch-up)).

![Confirm latency of each second in the 120 s runs](images/latency.png)

### Where the time goes

The second 120 s run of T1. Each stage is counted from the block's time, at every validator.

| Stage | p50 | p99 |
|---|---|---|
| First shard | 59 | 132 |
| Reconstructed, with repair | 64 | 149 |
| Prevote fsynced and sent | 90 | 159 |
| Body fsynced | 95 | 170 |
| Executed | 108 | 210 |
| Prevote quorum | 158 | 206 |
| Precommit fsynced and sent | 161 | 216 |
| Committed | 231 | 282 |
| Committed, floor | 203 | 245 |

Most proposals are early ones, so the prevote also waits for the parent's commit. The rest of the distance to the floor is
the two RPC hops, two signature batches, the bursts and applying the block, which were not timed separately.

| Thread | Cores (`873fef5`, one validator, three samples) | Per transaction | The operation alone |
|---|---|---|---|
| Transaction signatures | 0.19-0.26 | 10-13 µs | Not measured |
| Engine: mempool, gossip, reconstruction | 0.08-0.11 | 4-6 µs | |
| Execution, state root, apply | 0.08 | 4 µs | 3.3 µs |
| Peer network, with vote signatures | 0.08-0.10 | | |
| RPC and its index | 0.05-0.07 | | |
| Process, mean of all validators | 0.67-0.69 | | |

## Throughput

100 validators. "Refused" means that more than 1% were, so the p99 is infinite.

| Cores | Offered tx/s | Run, commit | Confirmed per s | Confirm p50 / p99 | Gap p99 | Cores used |
|---|---|---|---|---|---|---|
| 2 | 25,000 | 120 s, `f70ca2a`, one validator down | 25,000 | 442 / 688 | 257 | 0.80 |
| 2 | 30,000 | 30 s, `933503a` | 30,400 | 779 / 1,650 | 577 | 0.84 |
| 2 | 30,000, `tick = 40ms`, `min_age = 40ms` | 30 s, `b6cdada` | 30,300 | 519 / 866 | 313 | 0.78 |
| 2 | 40,000 | 30 s, `933503a` | 33,300 | 1,450 / refused | 1,110 | 0.86 |
| 4 | 45,000 | 30 s, `f70ca2a` | 45,300 | 409 / 564 | 229 | 1.16 |
| 4 | 60,000 | 30 s, `f70ca2a` | 59,400 | 450 / 621 | 244 | 1.44 |
| 4 | 150,000 | 30 s, `f70ca2a` | 94,900 | 2,550 / refused | 830 | 2.00 |

These runs, and Jonquil's in the next five sections unless stated, had `block_interval = 170ms`. On two cores the validator gets at most 0.86: the
tunnel and the kernel take much of the rest, by frames. Verification then falls behind, and blocks need repair, which
costs more frames. On four cores the limit is one serial cycle: a block of 39,000 takes 140 ms to its first shard and 130 ms
to execute, and the next is proposed only after that. No rate between 60,000 and 150,000 was run at 100 validators. Sixteen
validators on `1e290fc` had a p99 of 1,390 at 60,000.

## Overload

20,000 tx/s, with 125,000 for 10 s, on `933503a`: 42,000 were confirmed per second, with a median of 5.5 s and a gap p99 of
1,430. The median answer took 93 ms and the median cancel 2.1 s, but 7,000 submissions were unresolved. Latency was normal
8 s after the end, and the peak RSS was 865 MB. The throttle admits too much in its first second. A
[standing limit](overload.md#a-standing-limit) cut the gap to a third among 24 validators, but refused ordinary load at 100.

An order that sweeps 50,000 resting orders is in [exchange.md](../docs/exchange.md).

## Lying validators

Every third validator lies. One run of 120 s each. An earlier run of `dropped-submissions`, on `7403096`, had a p99 of 1,730.

| Behaviour | Commit | Confirmed | Confirm p50 / p99 | Gap p99 |
|---|---|---|---|---|
| `dropped-submissions` | `f70ca2a` | 100% | 518 / 776 | 278 |
| `split-brain` | `933503a` | 100% | 665 / 876 | 332 |
| `censoring-proposal` | `f70ca2a` | 100% | 547 / 1,670 | 610 |
| `mixed` | `933503a` | 99.6% | 688 / 2,190 | 692 |
| `corrupting-relay`, at 135 ms | `4cadf5e` | 73% | 1,830 / refused | 1,010 |

`split-brain` and `mixed` are [quarantined](../docs/protocol.md#quarantine), the first before the load began and the second within
12 s. Altered gossip proves nothing, so `corrupting-relay` costs CPU time for as long as it lasts.

## Beside a peer

[The adapter](../peers/commonware/README.md) states what each side does per transaction. It ran on the same kind of machines
and network, with erasure-coded blocks every 200 ms, in steps of 20 s. Three of the runs report 99 validators.

| | Propose-to-commit p99 at 20,000 tx/s | Highest tested rate with gap p99 ≤ 400 |
|---|---|---|
| Jonquil, the 120 s runs of T1 | 283, 282, 275 | 25,000; 30,000 with a 40 ms tick |
| Peer, ordering bytes only | 365, 404, 379 | 45,000, 55,000, 55,000 |
| Peer, one leader and 100 ms blocks | 807 | 45,000 |
| Peer, also verifying signatures | 433 | 20,000; the next step, 45,000, failed |

## Soak

16 validators at 20,000 tx/s for 20 minutes, with `retained_blocks = 1024`, on `933503a`. All 24 million transactions were
confirmed, at 398 / 571, and the longest gap was 453. The validators' RSS averaged 489 to 519 MiB in minutes 2 to 5, and 505 to
541 MiB in the last three. Eleven of the 1,200 seconds had a confirm p99 above 700, at most 1,030, and at no regular
interval. `jonquil check` could read only the retained blocks.

## Constrained links

One run each.

| Condition | Commit, run | Confirmed | Confirm p50 / p99 | Gap p99 |
|---|---|---|---|---|
| T3, with all links capped at 200 Mbit/s | `1e290fc`, 30 s | 100% | 924 / 2,070 | 1,280 |
| MTU 1,500, 0.5% loss between regions, 20,000 tx/s | `d84471e`, 40 s | 95% | 1,580 / refused | 1,210 |
| The same at 8,000 tx/s | `d84471e`, 25 s | 100% | 437 / 664 | 302 |
| The same with `net.ipv4.tcp_slow_start_after_idle = 0` | `d84471e`, 25 s | 100% | 446 / 734 | 357 |

At that MTU and 20,000 tx/s the machines were 97% busy, mostly with the tunnel. Congestion-window restarts cost nothing
measurable. These three ran for 30 s at `block_interval = 400ms` on `873fef5`, before gossip had lanes and backups:

| Condition | Propose-to-commit p50 / p99 | Confirmed | Confirm p99 | Longest gap |
|---|---|---|---|---|
| 30 validators, a region among them, lose gossip, the same transactions within a region | 247 / 524 | 100% | 2,800 | 1,030 |
| 30 validators capped at 150 Mbit/s and delayed by 15 ms | 326 / 829 | 100% | 6,150 | 10,189 |
| One region capped at 150 Mbit/s and delayed by 10 ms | 281 / 2,320 | 100% | 2,560 | 7,650 |

## Scale

`block_interval = 200ms`, one run each, on `873fef5` or earlier commits.

| Validators | Configuration | Run | Confirm p50 / p99 | Gap p99 | Cores | Upload, MB/s |
|---|---|---|---|---|---|---|
| 16 | Default | 120 s | 397 / 555 | 259 | 0.65 | 5.7 |
| 100 | Default | 30 s | 423 / 597 | 265 | 0.64 | 6.0 |
| 200 | Default | 30 s | 473 / 709 | 295 | 0.69 | 6.3 |
| 400 | Default | 25 s | 797 / 1,880 | 399 | 0.75 | 7.5 |
| 400 | `tick = 50ms`, `vote_relay_count = 1`, `peer_timeout = 12s`, `min_age = 10ms` | 120 s | 513 / 773 | 300 | 0.65 | 6.3 |

The target at 400 validators, a confirm p99 of 750, is missed. The default saturates two cores with frames there, so use
the settings of the last row, which the plot shows.

![Latency, CPU and upload by validator count](images/scale.png)

## What each idea gains

100 validators, commit `a9c71da` or the build just before it, one run of 25 to 35 s each, with clocks up to 25 ms apart.
That commit selects the three alternatives in quotes through `JONQUIL_ABLATION`; the others are configuration keys.

| At `block_interval = 200ms` | Confirm p50 / p99 | Gap p99 | Propose-to-commit p99 |
|---|---|---|---|
| Default | 443 / 624 | 284 | 284 |
| `pipelining = false` | 470 / 683 | 293 | 280 |
| "late-execution": only after the prevote quorum, the latest point at which a precommit can sign the result | 481 / 721 | 351 | 320 |
| `vote_relay_count = 0` | 537 / 844 | 303 | 376 |
| `transaction_verifier = "zebra"` | 535 / 1,110 | 290 | 846 |
| The first working commit, `1f9fa78` | 60% confirmed | 9,930 | 9,710 |

| With 33 validators frozen, including the onset | Confirm p50 | Gap p50 | Failed rounds |
|---|---|---|---|
| Default | 757 | 298 | 4 |
| `pipelining = false` | 770 | 351 | 2 |
| "no-skipping" of dead proposers | 903 | 291 | 15 |

| At `block_interval = 400ms` | Propose-to-commit p50 / p99 | Proposer upload |
|---|---|---|
| `announce_full_ids = true` | 254 / 315 | 4.10 MB |
| "whole-block", erasure-coded per group | 11% confirmed | 72 MB |
| 30 validators lose gossip, default | 257 / 337 | 2.63 MB |
| The same, `repair_from_proposer_only = true` | 318 / 401 | 7.19 MB |
| The same, `skip_fragment_broadcast = true` | 254 / 328 | 0.61 MB |

The fragment broadcast gains nothing in that run: it serves transactions that no group has.

## One machine

`jonquil localnet` on 32 cores, with emulated regions, commit `c270434`, one run each. All was confirmed.

| Options | Confirm p50 / p99 | Gap p99 | Block | Proposer upload | Cores per validator | Peak RSS |
|---|---|---|---|---|---|---|
| `--validators 16 --accounts 2000000 --rate 20000 --duration 60s` | 350 / 499 | 231 | 3,401 | 1.10 MB | 0.61 | 543 MB |
| The same with `--block-interval 400ms` | 500 / 725 | 456 | 8,006 | 2.58 MB | 0.58 | 570 MB |
| `--validators 100 --accounts 100000 --rate 2000 --duration 30s` | 355 / 509 | 230 | 340 | 0.20 MB | 0.20 | 238 MB |

On another 32-core machine the first row gave a p99 of 604, 588 and 586 with 1.12 to 1.17 cores per validator. That machine
has no AVX-512 IFMA, and ran the verifier that needs it.

## Faults on separate machines

100 validators at 20,000 tx/s for 50 s, commit `d4aba4e`: 11 lied (`mixed`), 4 lost power, 7 were killed, 7 paused and 4 cut
off. All 1,000,000 transactions were confirmed, at 654 / 1,190, and the [independent check](../docs/guarantees.md) found every
promise that it examines kept.

16 validators at 20,000 tx/s for 230 s, commit `873fef5`: power loss of five and then of all, an even partition, two one-way
partitions, five paused, two empty disks and an old one, slow disks, and clocks off by 2 s and by an hour. All 4,439,847
confirmed transactions were in the chain exactly once, and every validator voted again. 150,033 were refused, and 10,120
expired.
