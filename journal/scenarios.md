# Fault scenarios on real processes

## Problem

The simulator runs no threads, sockets, RPC server or client. A scenario must show that the assembled node keeps the
promises under load, that its fault really happened, and it must do so in CI on a slow machine too.

## Decisions

- **Faults are `Protocol` wrappers, switched by SIGUSR1 and SIGUSR2.** The shipped binary has no switch. A start time on
  the command line was rejected: the load starts only when every node is active, which is not known at spawn time.
- **Each node has its own observer.** The load's clients fail over and discard answers that fail verification, so its
  history cannot show that one node answered stale data or accepted a submission during a stall.
- **Two classes of limits.** Safety, evidence and eventual progress always fail a run. Times, confirmed shares and failed
  rounds depend on the machine; the command enforces them, and the tests pass `--ignore-speed`. Scripts wait for
  conditions, not for times. The 14 tests took 128 s in a release build on the machine below; 2 cores were not measured.
- **A round fails after execution** when `f + 2` validators lose its proposal. Dropping prevotes would instead leave no
  quorum of any votes, so no timeout would start.
- **The million pending are post-dated.** Valid ones would commit. They stay for 115 s, which bounds a run.
- **Overload is a flood beside the load.** In pass 2 the load driver sent all 125,000 tx/s and fell 22 s behind (p50), so
  the nodes never saw that rate. Now it sends a fifth. The flood delivered all of its 2.8 million transactions in 28 s.
  125,000 assumes that the machine sustains 25,000; only 20,000 was measured.

## Results

16 validators, 2 million accounts, 20,000 tx/s for 28 s, emulated regions, one shared 32-core machine. All 29 runs are
listed. **None had a safety violation**, and each had evidence of its fault. The cluster and its load need about 17 cores.
Other jobs kept the load average between 27 and 110, and `nice` did not restrain them, because the kernel's autogroup
scheduling shares the CPU by login session. A healthy validator uses 0.7 to 0.9 cores here, so a run far below that was
starved of CPU. A scenario was repeated after a fix or after such a run, with no limit relaxed. Times are ms.

| Scenario | Pass | Cores per validator | Faults | Confirmed | Confirm p99 | Longest gap | Missed speed limits |
|---|---|---|---|---|---|---|---|
| `gossip-lag` | 2 | 0.90 | 197,317 | 100.0% | 862 | 342 | none |
| `short-id-collisions` | 2 | 0.51 | 28,184 | 19.9% | inf | 550 | failed_rounds 1, unconfirmed_txs 448,508 |
| `short-id-collisions` | 3 | 0.81 | 138,906 | 100.0% | 3,820 | 1,728 | gossip_relay_suspensions 203, failed_rounds 1 |
| `short-id-collisions` | 4 | 0.64 | 125,673 | 86.3% | inf | 878 | gossip_relay_suspensions 415, unconfirmed_txs 76,974 |
| `proposer-crash` | 1 | 0.30 | 3 | 16.3% | inf | 15,587 | longest_commit_gap_ms 15,587, unconfirmed_txs 468,600 |
| `proposer-crash` | 2 | 0.45 | 3 | 72.3% | inf | 1,073 | longest_commit_gap_ms 1,073, unconfirmed_txs 154,948 |
| `proposer-crash` | 3 | 0.75 | 3 | 100.0% | 962 | 555 | none |
| `failed-rounds` | 2 | 0.26 | 123 | 21.7% | inf | 1,387 | unconfirmed_txs 438,756 |
| `failed-rounds` | 3 | 0.81 | 94 | 100.0% | 1,900 | 1,240 | none |
| `region-outage` | 2 | 0.43 | 80 | 52.3% | inf | 1,425 | unconfirmed_txs 266,945 |
| `region-outage` | 3 | 0.72 | 120 | 100.0% | 1,380 | 525 | none |
| `quorum-loss` | 1 | 0.29 | 1,086 | 39.2% | inf | 13,000 | none |
| `quorum-loss` | 2 | 0.21 | 1,051 | 23.7% | inf | 8,293 | none |
| `quorum-loss` | 3 | 0.53 | 1,093 | 74.5% | inf | 9,351 | none |
| `pause` | 2 | 0.22 | 90 | 18.6% | inf | 2,115 | longest_commit_gap_ms 2,115, unconfirmed_txs 456,010 |
| `pause` | 3 | 0.72 | 98 | 100.0% | 3,540 | 1,173 | none |
| `restart-all` | 2 | 0.17 | 16 | 11.7% | inf | 1,521 | none |
| `restart-all` | 3 | 0.35 | 16 | 50.2% | inf | 5,534 | unconfirmed_txs_of_last_quarter 123,740 |
| `restart-all` | 4 | 0.81 | 16 | 95.2% | inf | 3,035 | none |
| `disk-rollback` | 1 | 0.25 | 3 | 6.8% | inf | 14,745 | unconfirmed_txs 522,147 |
| `disk-rollback` | 2 | 0.30 | 3 | 23.1% | inf | 974 | unconfirmed_txs 430,453 |
| `disk-rollback` | 3 | 0.86 | 3 | 99.9% | 9,030 | 840 | unconfirmed_txs 648 |
| `disk-rollback` | 4 | 0.78 | 3 | 99.9% | 8,030 | 750 | none |
| `byzantine` | 2 | 0.68 | 29,079 | 86.8% | inf | 1,442 | unconfirmed_txs 73,857 |
| `byzantine` | 3 | 0.67 | 52,188 | 59.5% | inf | 3,669 | unconfirmed_txs 226,650 |
| `byzantine` | 4 | 0.78 | 36,337 | 91.2% | inf | 2,220 | unconfirmed_txs 49,106 |
| `overload` | 2 | 0.73 | 109,493 | 14.1% | inf | 475 | longest_submission_answer_ms 1,202 |
| `overload` | 3 | 0.44 | 2,395,603 | 10.6% | inf | 3,745 | longest_submission_answer_ms 3,721, longest_commit_gap_ms 3,745 |
| `overload` | 4 | 0.51 | 2,382,600 | 8.7% | inf | 2,919 | longest_submission_answer_ms 1,897, longest_commit_gap_ms 2,919 |

Pass 1 predates the block budget. The limit on the last quarter of `quorum-loss` and `restart-all` was added in pass 3,
because both passed earlier with under 40% confirmed. In `quorum-loss`, every node answered `ChainStalled` within 0.90 to
0.96 s, and all voted 1.5 to 3.1 s after the end. The highest peak RSS was 1.4 GB, in `overload`.

## Bugs found

| Symptom | Cause | Fix |
|---|---|---|
| `short-id-collisions`, pass 2: blocks stayed at 1,024 transactions, and 2,700 tx/s confirmed | The block budget counted the time from the announcement to the end of execution. A cross-region repair takes about 220 ms at any block size, so each sample lowered the limit | Only time with a verification or execution job outstanding counts (`WorkTimer`). Pass 3 confirmed everything |
| The same, pass 3: reconstruction p50 463 ms, confirm p99 3.8 s, one failed round | A short ID that matches a post-dated lookalike is ambiguous at every validator, so no group member can repair it | Of two matches, take the one whose validity window contains the block time. A virtual-time test shows no repair. Pass 4 was starved (p50 402 ms), so the gain on a cluster is unmeasured |
| Found by reading: a syncing node refused submissions with `ChainStalled` | The RPC server mapped every phase except `Active` to it | `NodeBehind` while syncing |

## `Active` after a pause

After SIGCONT a node reports `Active` for about 200 ms while it is 10 blocks behind. No promise depends on the phase. A
read waits for its `minHeight` against the committed height, and the client checks the height under a certificate. A
confirmation needs a certificate. An accepted submission is only `pending`, and is gossiped as usual. `pause` puts a read
at the newest height into each paused node's socket; none got a stale answer. The phase is left as it is.

## Open

- **Overload misses its speed limits on this machine,** where the nodes get a fraction of a core. Refusal and bounded
  memory held. Prompt answers and steady commits at five times the rate need a run with dedicated cores.
- **A starved cluster refuses too little.** In the starved runs, under 3% of the load was `RateLimited`
  and most ended unresolved. The client resends every overdue transaction, and one late response closes the connection with
  its confirmation subscription. In one run 355,000 transactions were in the chain and 38,000 confirmed. The load driver
  was starved too, so the two causes are not separated.
- **Late gossip suspends honest relays** (203 and 415 suspensions in `short-id-collisions`, passes 3 and 4). With groups of four, two
  pulls of one batch suffice. The cause of the pulls was not isolated.
- **`byzantine` with `mixed` left 13%, 40% and 9% unconfirmed,** the last with 0.78 cores per validator, so the liars
  are a likely cause. Pass 3 had 12 failed rounds, and dropped 813,000 gossiped transactions before verification.
- Two lookalikes that are both valid at the block time still cost a repair from the proposer's region.
