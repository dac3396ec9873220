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

## Results before admission control

16 validators, 2 million accounts, 20,000 tx/s for 28 s, emulated regions, one shared 32-core machine. All 29 runs of
these passes are listed. **None had a safety violation**, and each had evidence of its fault. The cluster and its load need about 17 cores.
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

## Results with admission control

The same set-up, with a faster verifier: a healthy validator now uses about 0.6 cores. All eleven scenarios passed in
one series on `fe006f8`; [docs/scenarios.md](../docs/scenarios.md) has that table. These are the other runs, in order,
except one in [overload.md](overload.md). The series ran after the sixth. None had a safety violation. The p99 omits
refused transactions, and the gap is that of the median node.

| Scenario | Build | Load average | Cores per validator | Faults | Confirmed | Confirm p99 | Longest gap | Sent (GB) | Missed speed limits |
|---|---|---|---|---|---|---|---|---|---|
| `byzantine` | `337a249` | about 45 | 0.59 | 60,996 | 83.44% | 3,750 | 1,364 | 6.3 | unconfirmed_txs 92,711 |
| `short-id-collisions` | `337a249` | about 45 | 0.54 | 125,074 | 100.00% | 1,350 | 602 | 2.6 | gossip_relay_suspensions 44 |
| `byzantine` | `8dfe36b` | 64-96 | 0.41 | 28,208 | 77.94% | 15,500 | 3,027 | 8.3 | unconfirmed_txs 123,535 |
| `byzantine` | Relay fix | 53-58 | 0.57 | 26,298 | 86.44% | 4,170 | 922 | 8.3 | unconfirmed_txs 75,933 |
| `short-id-collisions` | Relay fix | 36-50 | 0.57 | 126,684 | 100.00% | 1,030 | 535 | 2.6 | none |
| `byzantine` | Both fixes | 31-48 | 0.63 | 24,884 | 100.00% | 905 | 460 | 3.6 | none |
| `byzantine`, `request-flood` | `fe006f8` | 13-14 | 0.70 | 12,832 | 100.00% | 565 | 202 | 7.1 | none |
| `overload`, `--rate 400000` | `fe006f8` | 13-59 | 1.20 | 6,999,476 | 40.29% | 2,960 | 623 | 10.4 | none |
| `byzantine` | `50d74a3` (relay fix) | 32-50, falling | 0.63 | 22,396 | 100.00% | 1,010 | 468 | 8.3 | none |
| `byzantine`, `request-flood` | `50d74a3` (relay fix) | 26-32, falling | 0.99 | 12,761 | 100.00% | 588 | 202 | 26.3 | none |

**Why `byzantine` failed.** In the two failed runs examined by second, all refusals fell in the first 12 s, and the load
driver itself was up to 2 s late. The first guess was only a busy machine, but the timing repeated, and the validators
sent two to three times the bytes of a healthy run. With seed 0, `mixed` draws `request-flood` for heights 0 to 11. Five
liars could draw 48 MB/s of repair and 48 MB/s of sync from each node, verification fell behind, and the throttle refused.

**Both causes were needed.** The build without the fix also passed once the other jobs had ended (the last two rows), so
the passes do not prove the fix. Its measured gain, from one run each: under a constant `request-flood` the traffic fell
from 26.3 to 7.1 GB (healthy: 2.6) and the CPU from 0.99 to 0.70 cores per validator. Serving each block only once to each
peer was not built: five liars would still draw 25 MB/s by each path.

## Bugs found

| Symptom | Cause | Fix |
|---|---|---|
| `short-id-collisions`, pass 2: blocks stayed at 1,024 transactions, and 2,700 tx/s confirmed | The block budget counted the time from the announcement to the end of execution. A cross-region repair takes about 220 ms at any block size, so each sample lowered the limit | Only time with a verification or execution job outstanding counts (`WorkTimer`). Pass 3 confirmed everything |
| The same, pass 3: reconstruction p50 463 ms, confirm p99 3.8 s, one failed round | A short ID that matches a post-dated lookalike is ambiguous at every validator, so no group member can repair it | Of two matches, take the one whose validity window contains the block time. A virtual-time test shows no repair. Pass 4 was starved (p50 402 ms), so the gain on a cluster is unmeasured |
| Found by reading: a syncing node refused submissions with `ChainStalled` | The RPC server mapped every phase except `Active` to it | `NodeBehind` while syncing |
| `short-id-collisions`: 44 to 415 suspensions of honest relays | Two pulls of one batch suspended its relay in a group of four, so one scheduling delay was enough | A relay must miss half of its batches for 0.9 s. No suspension in two runs. A dropping relay is now suspended 0.9 s later |
| `byzantine` on a busy machine: 14% to 22% unconfirmed | Peers could request recent blocks at the full rate limits, although their votes showed that they had them | Such repair requests are dropped for 2 s after the vote, and such sync requests get one block per 4 s. Both rules expire, because the voter may restart without the block |

## `Active` after a pause

After SIGCONT a node reports `Active` for about 200 ms while it is 10 blocks behind. No promise depends on the phase. A
read waits for its `minHeight` against the committed height, and the client checks the height under a certificate. A
confirmation needs a certificate. An accepted submission is only `pending`, and is gossiped as usual. `pause` puts a read
at the newest height into each paused node's socket; none got a stale answer. The phase is left as it is.

## Open

- **The speed limits need about 17 free cores.** No run of the final build was as starved as those that failed. `overload`
  missed its answer limit at a load average of 50 to 95 on an earlier build.
- **A liar that does not vote still draws the full rate limits** of repair and sync. The 4.5 GB that a voting liar's flood
  still adds were not analysed; requests that arrive before its vote are a likely part.
- A relay that drops fewer than half of its batches is never suspended, and each such batch costs a pull. One that
  stalls for more than 0.9 s is suspended although honest. The suspensions in `byzantine` (258 in one run) were not
  separated into liars and honest relays.
- At `--rate 400000` the flood sent 6.5 of its 9.0 million transactions, so the offered rate was about four times the
  capacity, not five.
- Two lookalikes that are both valid at the block time still cost a repair from the proposer's region.

## `proposer-crash` needs latency

Its small test waited 90 s for a proposer to exit during its fragments. With `--no-latency` on an idle machine, the proposer
built dozens of non-empty blocks and never broadcast a fragment: the broadcast is due 6 ms after the shards, and a commit
cancels it. The test had passed only on a busy machine. It now runs with the emulated regions, and asserts the same.
