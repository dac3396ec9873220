# Where the time goes at full size

## At commit 8ed013ae

Commit 8ed013ae, `dist` profile, default settings, a fee of 1, 2 million accounts and the built-in workload with its bursts. **Each column or row is one run.** Times are ms.
100 shared AMD EPYC (Zen 4, IFMA) virtual machines in the four reference regions, and one client machine per region. Their traffic passes a user-space tunnel, which took 0.6 to 0.8 cores more.
`scripts/measure_host.py` took the figures. No run had a violation; `jonquil check` also ran after the kills, against four validators.

**The limit** of the latency counts only the delays of direct links to a rotating proposer and of two quorums (`scripts/latency_limit.py`): **234 / 290** (p50 / p99).
The limit of the rate is about **620,000 tx/s** on eight of these cores: 7.3 µs per transaction, which is the sum of the lowest costs measured for each kind of work on a Zen 5 core, times the 1.75 by which their signature and execution threads are slower.

| | Main job | 50,000 tx/s | 100,000 | 150,000 | 250,000, no bursts |
|---|---|---|---|---|---|
| Cores; links; seconds | 4; ordinary; 60 | 4; ordinary; 25 | 8; ideal; 25 | The same | The same |
| Confirmed | All 1,217,798 | All | 99.1% | 96.6% | 61%: **154,000/s** |
| Of the accepted, p50 / p99 | **305 / 422** | 365 / 684 | 389 / 1,098 | 492 / 1,229 | 549 / 1,679 |
| Worst window | 459 | 725 | Over 1% refused | The same | The same |
| Submission to block time, p50 / p99 | 95 / 200 | 124 / 262 | 127 / 623 | 163 / 473 | 197 / 1,032 |
| Block time to commit | 200 / 238 | 228 / 471 | 254 / 627 | 315 / 930 | 328 / 897 |
| **A median block: 50% / 90% / all validators** | | | | | |
| Announced | 57 / 117 / 126 | 69 / 122 / 139 | 77 / 122 / 692 | 87 / 128 / 1,406 | 93 / 134 / 2,054 |
| Reconstructed | 60 / 119 / 133 | 79 / 124 / 201 | 83 / 125 / 1,152 | 97 / 148 / 4,090 | 105 / 156 / 7,091 |
| Executed | 70 / 125 / 154 | 93 / 143 / 477 | 105 / 171 / 1,791 | 137 / 486 / 4,843 | 156 / 534 / 8,111 |
| Prevote quorum | 128 / 158 / 169 | 143 / 169 / 196 | 156 / 178 / 1,109 | 186 / 213 / 3,765 | 206 / 232 / 1,570 |
| Committed | 201 / 223 / 236 | 221 / 238 / 477 | 249 / 268 / 1,791 | 303 / 486 / 4,843 | 326 / 534 / 8,111 |
| **Long tail of the commit** | 13 | 239 | 1,523 | 4,357 | 7,577 |
| **Mean steps of the first 90%** | | | | | |
| Waiting: announcement; prevotes; precommits | 60; 64; 65 | 67; 69; 69 | 68; 76; 81 | 80; 90; 102 | 89; 94; 103 |
| Working: reconstruction; prevote; precommit | 3; 5; 4 | 6; 6; 6 | 7; 8; 8 | 12; 9; 12 | 15; 11; 14 |
| **Seconds per second, median validator** | | | | | |
| All threads | 0.96 | 1.50 | 2.32 | 2.98 | 3.06 |
| Signatures; engine | 0.25; 0.14 | 0.45; 0.21 | 0.76; 0.31 | 1.02; 0.40 | 1.07; 0.43 |
| The execution thread (busiest validator) | 0.18 (0.36) | 0.33 (0.60) | 0.50 (0.80) | 0.59 (0.93) | 0.55 (0.85) |
| Sending and receiving | 0.29 | 0.35 | 0.41 | 0.46 | 0.49 |
| In fsync; waiting for a core | 0.18; 0.44 | 0.18; 1.41 | 0.18; 0.33 | 0.16; 0.83 | 0.14; 1.07 |
| Upload in Mbit/s (busiest); disk in MB/s | 77 (187); 10 | 162 (381); 24 | 284 (514); 43 | 409 (797); 60 | 436 (927); 57 |
| **The last ones:** correlation of their delay with the host's steal time | 0.88 | 0.77 | 0.55 | 0.66 | 0.68 |

- **At 20,000 tx/s validators wait for links:** 189 of a block's 201 ms. The latency is 1.3 and 1.45 times the limit. Only another message pattern gains more.
- **Above it, single threads bind while five of eight cores idle.** The rate is a quarter of the limit. A tenth of the hosts withheld over two cores; those validators fall seconds behind,
  and delay or refuse their own clients (`NodeBehind`). The presigned driver does not fail over.

### Faults at 20,000 tx/s, on the machines of the first column

| Fault | Worst window | Course |
|---|---|---|
| 30 validators lose 7.5% of the gossip | 483 | No failed round |
| us-east freezes for 20 s | **1,548** | Five rounds fail in turn, then the p99 is about 600. 409 transactions were refused or expired, 157 of them after its return |
| Every third validator is killed, and restarts 12 s later | **2,441** | Twelve failed rounds in 5 s. All confirmed. Active again after 5.5 s (13 at worst) |
| Every third runs `censoring-proposal` | **1,319** | A p99 of 750 to 1,400 for 18 s, then about 570. No failed round; all confirmed |

### Collapses

| Run | Result |
|---|---|
| A busy exchange on eight cores: 10 million accounts, 500 markets, 50,000 tx/s, 20,000 reads/s, 85% at three validators of a moving site | **81% confirmed, with a p50 of 3.9 s,** on a healthy chain. The hot site's client received up to 3.3 Gbit/s |
| An unseen trace of an ordinary day: 20,000 tx/s, 5,200 reads/s, ordinary links | After a short delay, one region's client lost most of its load for the remaining 43 s: **86% confirmed** in all |
| An unseen market crash with a peak of 100,000 tx/s, on eight cores | 99.3% confirmed; read p99 1,696. An unseen payment peak was served in full, with a worst window of 610 |
| 400 validators, four per machine on two cores each, no fault | A p99 of 650 to 980 for 12 s; then **no block for 12 s,** and no recovery in the run |
| The same, and 133 are killed | **No block in the remaining 23 s** |

### Beside a peer, on one machine

Four validators with six pinned Zen 5 cores each, loopback without delays or bursts, data in memory, 25 to 30 s, in turn with the peer. The load had the other eight cores.

| | Confirmed per second | Latency |
|---|---|---|
| Jonquil: offered 250,000; 280,000; 340,000 | All; 255,000; 308,000 | 131 / 242; 194 / 840; 438 / 938 of the accepted |
| Commonware's Constantinople, stable leader: 16; 32; 64 streams of 6,300 | 262,000; 280,000; 265,000 | Mean 380; 720; 1,520 (in flight ÷ rate) |
| The same with rotating leaders, 32 streams | 248,000 | Mean 810 |

So the ratio is about **1**. The peer executes only 149-byte payments, its client verifies nothing, and its relayer and load used about seven of those eight cores, which may have limited it.
With seven cores, the regions' delays and bursts, Jonquil confirmed all of 210,000 tx/s at 358 / 532, and all of 250,000 at 403 / 758.

## After the budgets of recovery, the split of the pool and the execution pipeline

**Questions that one machine cannot answer.** The simulator has neither CPU time nor TCP, and 32 cores cannot run 400 validators, or 100 under load.

1. Do 400 validators keep committing, and recover after 133 are killed?
2. Does the busy exchange still collapse at its hot site?
3. Has the main job become slower, and what does skipping a failed proposer's region gain?

Release builds without LTO, one run each, on shared virtual machines as above. Two groups of machines differed: Zen 4 with IFMA and heavy steal time for ordinary links, and Zen 3 without IFMA for ideal links.
The builds had the validators' budgets before their review, and the clients' before their testers' fixes.

| | Main job, us-east frozen from 30 to 45 s | The busy exchange | 400 validators, 133 killed at 28 s |
|---|---|---|---|
| Cores; links; seconds | 4; ordinary; 55 | 8; ideal; 70 | 2; ideal; 55 |
| Confirmed | 99.85% | **99.2%** (81% before) | All until the kill, then **about 65%** |
| p99 of each healthy second | 375 to 467; 594 to 709 in three of 29 | 390 to 800 | 620 to 870; 1,286 in one of 27 |
| Worst window | Over 1% refused, in us-east | Over 1% refused, at the hot site | Over 1% refused |
| Failed rounds | 2 (5 before) | 0 | 1, and 9 after the kill |
| Submission to block time; then to the commit, p50 | 100; 215 | 129; 212 | 229; 367 |
| **A median block: 50% / 90% / all validators** | | | |
| Announced | 58 / 118 / 124 | 61 / 118 / 542 | 87 / 132 / 260 |
| Reconstructed | 70 / 124 / 229 | 76 / 119 / 4,531 | 91 / 141 / 365 |
| Executed | 82 / 133 / 308 | 100 / 146 / 5,031 | 109 / 168 / 489 |
| Prevote quorum | 140 / 166 / 202 | 133 / 159 / 4,530 | 217 / 244 / 440 |
| Committed | 210 / 226 / 343 | 209 / 225 / 5,031 | 330 / 353 / 673 |
| **Long tail of the commit** | 117 | 4,806 | 320 |
| Mean waits of the first 90%: announcement; prevotes; precommits | 60; 86; 91 | 59; 65; 68 | 83; 212; 173 |
| Mean work: reconstruction; prevote; precommit | 3; 5; 4 | 2; 5; 8 | 13; 11; 8 |
| **Seconds per second, median validator:** all threads | 0.96 | 2.26 | 0.86 |
| Signatures; `engine`; `pool` | 0.23; 0.08; 0.09 | 0.54; 0.09; 0.16 | 0.20; 0.14; no such thread |
| `application` (busiest validator); `execution` | 0.08 (0.14); 0.10 | 0.33 (0.54); 0.35 | No such thread; 0.11 |
| Sending and receiving | 0.29 | 0.39 | 0.31 |
| In fsync; waiting for a core | 0.13; 0.23 | 0.24; 0.23 | 0.10; 1.03 |
| Upload in Mbit/s per machine (busiest); disk in MB/s | 79 (159); 10 | 154 (455); 59 | 275 (541); 7 |
| **The last ones:** correlation of their delay with steal time | 0.46 | 0.69 | 0.73 |

The limit is still 234 / 290. The first and last columns include their faults, during which each quorum needs the most distant validators.

1. **400 validators no longer stall on ideal links, but do not serve the load at an exact quorum.** Each step then waits for the slowest of 267 validators, on hosts that withhold up to 3.3 cores. Commits took up to 1.3 s, and admission refused a third of the load.
   **On ordinary links they are unproven.** The first run there confirmed 1%, and 8ed013ae 0.03% on the same machines, with 25 idle blocks in 35 s against 299 in 55 s. The new metrics showed two causes: late relays at the start had
   raised the relay count, so that an idle validator sent 4.8 MB/s, and the budget counted pulls but not their replies. The simulator had shown neither. The run of the table has both fixes.
2. **The busy exchange no longer collapses.** The hot client receives at most 1.4 Gbit/s instead of 3.3. Two of the three moves of the hot site gave a p99 of about 2.5 s and refusals, which ended after 6 s, and were ending after 10 s when the run ended.
   That client then used 6.6 of 8 cores, its host withheld up to 4, and its send lag reached 297 ms. The read p99 was 2,884. The chain was healthy, apart from single validators that trailed by 5 s. The client's CPU time per read is the next limit.
   Four transactions were refused as `InvalidTransaction`, for a cause that the report does not keep.
3. **The main job is as before, and a frozen region fails two rounds instead of five.** The other regions' worst second had a p99 of 999. The frozen region's own client got worse: 1,692 transactions were refused or expired, against 409.
   28% of the slowest 1% were at one standby, and 12% at a validator that had just resumed.

### On one machine

32 AMD EPYC cores, three alternating runs of 8ed013ae and 105cc660, which lacks the validators' budgets.

| | 8ed013ae | 105cc660 |
|---|---|---|
| 16 validators, 20,000 tx/s, 15 s: p50; p99 | 266 to 268; 354 | 266 to 268; 354 to 358 |
| Cores; peak RSS in MB | 0.89 to 0.94; 372 to 385 | 0.94 to 0.96; **541 to 548** |
| Four validators on two cores each, 12 s: p50; p99; cores | 276 to 281; 420 to 422; 0.65 to 0.74 | 279; 420 to 424; 0.70 to 0.72 |

Four validators with 7 cores each and a presigned load for 15 s, in three alternating runs of 8ed013ae and f6738a85:

| | 8ed013ae | f6738a85 |
|---|---|---|
| 230,000 tx/s, all confirmed: p50 | 514, 475, 483 | 444, 434, 440 |
| p99 | 893, 725, 758 | 745, 676, 713 |
| Cores of the busiest validator | 4.4 to 4.7 | 4.6 to 4.8 |
| Its busiest serial threads | `execution` 0.61 to 0.65; `engine` 0.58 to 0.61 | `pool` 0.56 to 0.59; `application` 0.46 to 0.48 |
| 300,000 offered: confirmed per second | 219,000, 217,000, 222,000 | 226,000, 223,000, 225,000 |

The split and the pipeline together shorten the median by a tenth, and **raise the highest rate by only 3%.** No thread is saturated on average there, and admission refuses the excess.
The block cost limit and the submission path, which were not changed, are the next candidates.
