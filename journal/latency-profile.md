# Where the time of a confirmation goes

## Method

`python scripts/profile_latency.py --validators N --rate R`, at commit 3be6b265, on one idle virtual machine with 32 AMD EPYC cores and no AVX-512 IFMA. It holds all validators, which are separate processes, and the
load driver. The links have the delays of the four regions, without loss. Each run has a new chain, 100,000 accounts, a fee of 1 and 30 s of the built-in workload, of which 5 s are a warm-up.
Each figure is the median of three runs, unless its row says otherwise. Times are in ms.

**This is not the full size.** That is 100 validators on separate machines with two cores each and 2 million accounts; no such machines were available. The first column has the full validator count and rate on a
sixth of those cores, so it shows an overload. The largest case here that confirms everything is 16 validators at 20,000 tx/s. [The benchmarks](../docs/benchmarks.md#where-the-time-goes) have an earlier run on 100 machines.

- **The limit** counts only the delays of direct links: from the client's region to the proposer, the proposal, a quorum of prevotes, and a quorum of precommits in the client's region. Every validator proposes equally
  often, and clients have the workload's regional shares. It allows no block interval, gossip tick, CPU or disk time.
- **A block's stages** come from each validator's `getBlockTimelines`, on one clock. A cell is the median over the blocks that all validators had committed when the load ended. A validator that learns of a
  decision first omits the earlier stages, so a row can end before the previous one.
- **Thread seconds** come from the scheduler's `schedstat` and `jonquil_fsync_seconds_sum`. Several threads wait for a core at once, so that figure exceeds 1. Sending and receiving is the CPU time of the network threads.
  They cover the whole run, as the stages of about four blocks overlap.
- **∞** means that over 1% of the accepted transactions expired, or had no outcome 10 s after the last send.

## The table

| Validators; tx/s | **100; 20,000** | 100; 2,000 | 48; 20,000 | 16; 20,000 | 16; 60,000 | 16; `--crash` |
|---|---|---|---|---|---|---|
| **Requests, p50 / p99** | | | | | | |
| The limit | 234 / 290 | 234 / 290 | 234 / 290 | 234 / 290 | 234 / 290 | 234 / 290 |
| Accepted to confirmed, from the scheduled send | 19,923 / ∞ | 1,253 / 2,654 | 1,171 / 2,818 | 270 / 358 | 684 / 1,319 | 1,245 / 3,539 |
| The p99 of each run | ∞; ∞; ∞ | 2,654; 1,876; 2,818 | 5,997; 2,736; 2,818 | 367; 358; 358 | 2,146; 1,319; 1,303 | 3,588; 3,539; 3,310 |
| Confirmed, % of offered, worst run | 32.8 | 99.9 | 93.4 | 100.0 | 98.7 | 95.5 |
| Confirmed per second | 5,680 | 1,998 | 19,482 | 20,170 | 59,664 | 35,105 |
| Failed rounds | 8 | 1 | 0 | 0 | 0 | 0 |
| The driver's send lag | 268 / 2,900 | 1 / 61 | 11 / 198 | 1 / 4 | 105 / 401 | 217 / 2,408 |
| Submission to block time | 6,652 / 22,938 | 453 / 1,769 | 532 / 2,073 | 87 / 171 | 229 / 729 | 190 / 1,303 |
| Block time to commit | 1,057 / 1,933 | 680 / 1,315 | 565 / 827 | 175 / 208 | 305 / 518 | 283 / 729 |
| Commit to client | 729 / 10,093 | 19 / 627 | 9 / 352 | 1 / 3 | 6 / 194 | 3 / 375 |
| Verification | 1.0 / 105.0 | 1.3 / 34.3 | 0.6 / 93.7 | 0.3 / 2.4 | 1.0 / 39.9 | 1.2 / 66.0 |
| **A block: 50% / 90% / all of the validators** | | | | | | |
| Announcement received | 235 / 541 / 951 | 187 / 442 / 741 | 136 / 188 / 230 | 50 / 91 / 94 | 76 / 132 / 136 | 53 / 117 / 118 |
| Reconstructed | 335 / 636 / 1,096 | 237 / 456 / 753 | 209 / 354 / 495 | 50 / 93 / 99 | 97 / 163 / 184 | 53 / 118 / 119 |
| Prevoted | 361 / 648 / 1,116 | 244 / 480 / 745 | 227 / 393 / 526 | 53 / 96 / 103 | 105 / 175 / 196 | 56 / 120 / 121 |
| Prevote quorum | 690 / 881 / 1,334 | 523 / 679 / 896 | 379 / 408 / 452 | 110 / 141 / 141 | 180 / 213 / 218 | 113 / 152 / 152 |
| Precommitted | 732 / 959 / 1,231 | 528 / 688 / 857 | 404 / 507 / 570 | 113 / 143 / 145 | 202 / 251 / 275 | 115 / 154 / 154 |
| Committed | 1,111 / 1,278 / 1,628 | 857 / 1,044 / 1,255 | 570 / 623 / 790 | 174 / 201 / 202 | 291 / 317 / 327 | 178 / 202 / 203 |
| Long tail of the commit | 350 | 208 | 167 | 1 | 15 | 1 |
| **Mean steps of the first 90%** | | | | | | |
| Waiting for the announcement | 320.4 | 264.0 | 141.5 | 53.5 | 81.3 | 62.2 |
| Reconstruction and repair | 132.2 | 25.1 | 73.5 | 0.6 | 18.7 | 4.9 |
| Validation and fsync of the prevote | 41.6 | 12.3 | 19.3 | 2.3 | 10.1 | 4.7 |
| Waiting for prevotes | 302.3 | 277.9 | 143.2 | 58.7 | 80.7 | 63.4 |
| Execution, parent and fsync of the precommit | 38.4 | 9.6 | 48.0 | 1.9 | 22.7 | 9.4 |
| Waiting for precommits | 337.2 | 307.2 | 151.0 | 57.3 | 77.8 | 64.0 |
| **Thread seconds per second, per validator** | | | | | | |
| Computing | 0.16 | 0.14 | 0.42 | 0.72 | 1.24 | 0.95 |
| Of that, signature threads | 0.06 | 0.05 | 0.19 | 0.27 | 0.57 | 0.38 |
| Sending and receiving | 0.10 | 0.12 | 0.13 | 0.25 | 0.25 | 0.25 |
| In fsync: votes / blocks | 0.005 / 0.011 | 0.006 / 0.008 | 0.010 / 0.025 | 0.034 / 0.055 | 0.027 / 0.061 | 0.034 / 0.066 |
| Waiting for a core | 8.2 | 4.0 | 9.9 | 0.8 | 7.7 | 3.5 |
| Cores of all validators, of 32 | 26.4 | 25.9 | 26.4 | 15.5 | 23.8 | 19.2 |
| **The last validator** | | | | | | |
| Largest share of one region, % | 39 | 35 | 37 | 25 | 37 | 29 |
| Mean delay behind its region's first commit: median / worst validator | 118.1 / 236.7 | 104.4 / 161.8 | 31.4 / 76.1 | 0.4 / 0.5 | 6.3 / 10.7 | 2.1 / 4.9 |
| Correlation of that delay with the wait for a core | 0.07 | -0.12 | -0.18 | -0.35 | -0.48 | -0.22 |

## What it shows

**With enough cores, validators wait for the links.** At 16 validators and 20,000 tx/s, the p50 is 1.15 times the limit and the p99 1.24 times. Of a block's 174 ms, 170 pass while a validator waits for the announcement
and the two quorums, and 5 in its own work and fsyncs. There is no long tail: each region is last equally often, as the proposer moves, and the validators of a region commit within 0.5 ms. So the last ones are last by distance.
Faster code or disks could gain at most those 5 ms per block. The rest of the 36 ms above the limit is in the gossip tick, the block interval and the relays; this run does not separate them.

**Above that, the cores are the limit, and every hop waits for one.** With 48 or 100 validators they take 26 of the 32 cores, beside the driver. Each of the three waits grows by a factor of 2.3 to 6, although the links are the same.
The disk is never the cause: both logs together spend under a tenth of the time in fsync.

- **100 validators need those cores almost without load.** A tenth of the rate leaves their CPU time the same, and four fifths of it are outside the signature threads. The network threads have the largest part.
- **A signature takes 9.5 µs at best here** (0.57 cores for 60,000 a second), and each validator checks all. For 100 validators at 20,000 tx/s that alone is 19 cores. This bound fits the machine, but not beside their 26 cores at 2,000 tx/s.
- **The tail of 170 to 350 ms is not a region's.** The slowest validator is about twice as far behind its region as the median one, and the correlation with its own wait for a core is near 0. All have the same machine,
  and no fault was injected. Whether those validators have more clients, or wait for starved relays, was not measured.

## Hard cases

| Case | Result |
|---|---|
| 100 validators at 20,000 tx/s | They accept more than they can commit. A run confirmed 33 to 43%; 9,000 to 57,000 transactions expired, and 107,000 to 171,000 had no outcome. Only 29 to 40% were refused |
| 100 validators at 2,000 tx/s | Up to three failed rounds and 40 expiries, without a fault |
| 16 validators at 60,000 tx/s | 156 to 757 expiries. The driver lags too, so part of that latency is its own |
| A market crash | The median block is as fast as without it, but the p99 is 3.5 s, 1.4 to 4.4% are refused, and about 1,000 transactions expire. The driver's own lag is 2.4 s of that p99, so it needs a separate machine |

The first three are the README's known issue of validators that are short of CPU time.

## What stands in the way

No speed change was made on this evidence. With enough cores, the latency is within twice the limit, and the links set it. With 100 validators, one machine measures its own shortage of cores, so the cost
of their messages and the admission beside starved validators need a run on separate machines before a change is chosen.
