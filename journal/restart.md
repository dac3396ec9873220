# Time from a start to the first vote

**Problem.** A validator that was down for 60 s at 20,000 tx/s should vote within 15 s, and one with an empty disk within
60 s. Neither had been timed. The node now logs `sent the first vote 10.3 s after the start`.

Four validators with emulated regions, 2 million accounts, two cores each, killed after more than 120 s of load. Other work
used the same cores, so the CPU times say more than the wall times. These are single runs, not alternated.

| Build | Case | Load average | Until RPC answers, s | First vote, s | CPU, s |
|---|---|---|---|---|---|
| Before | Down for 60 s | 63 | 12 | 25.1 | 21.8 |
| After | Down for 60 s | 72; 42 | 6; 3 | 15.6; 10.3 | 14.7; 11.4 |
| Before | Empty disk | 60 | 1 | 24.7 | 26.6 |
| After | Empty disk | 65 | 1 | 15.7 | 10.0 |

The CPU times leave out threads that had ended, which in the later build includes up to 2 s of reading. They also include
RPC work for clients, which another change removed from the second case.

Before, the start used 1.5 s of CPU to read the 120 s of history, 1 s to load the state, and 3.9 s to replay 225 blocks,
all on one thread. Catching up is bound by execution at 4.5 µs per transaction: no signature is checked, and the download
stays ahead. With an empty disk the 600 MB of history take 10 s from three peers.

**Changes.** The history is read while the state loads, and blocks are read while earlier ones execute. Checkpoints are
written every 128 blocks instead of 256, which halves the longest replay and costs about 0.01 cores and 2 MB/s. Their
gains were not separated, and a single run replays anything from no block to a whole interval.

**Rejected without building.** Hashing the state only after the last block would save about a fifth of the execution
thread's profile, and the state could not be proved meanwhile. A snapshot instead of 60 s of blocks would lose their
receipts.

## Profiling the catch-up

**Problem.** Among 100 validators on two-core machines, the first vote after 60 s down came after 11, 37 and 34 s.

**Reproduction.** Eight validators on one busy machine at 20,000 tx/s, the restarted one pinned to one core: 22 to 26 s in
four runs, with that core never idle. CPU seconds of one run of 23.6 s, which executed 596 blocks:

| Boot | Execution | Receiving and decoding | Block log | Engine | RPC dispatch and index | Checkpoints | Votes | Gossip and repair signatures |
|---|---|---|---|---|---|---|---|---|
| 4.8 | 8.6 | 3.5 | 1.7 | 1.5 | 1.7 | 0.9 | 0.5 | 0.2 |

About half of the boot was the history. The execution profile is flat, and at least 13% of all samples are the kernel
clearing new pages. With two cores the execution thread was running or runnable for 95% of the catch-up or more.

**Roofline.** 1.2 million transactions at 4 µs are 4.8 s. The chain advances meanwhile, so with a cost of `c` cores at the
chain's rate and `a` cores available, the catch-up takes `(60 s + boot) × c / (a − c)`. With execution alone on one core
and no boot, that is 5.2 s. The denominator probably explains the spread: on a host of half the speed `c` doubles, while
the live traffic takes twice as much from `a`. The two slow runs were not profiled, so this is inferred.

**Result.** Ten validators on an idle 32-core machine, data on tmpfs, the restarted one on one core; alternating runs of
`scripts/benchmark-pinned --validators 10 --seconds 203 --rate 20000 --stop-at 122 --down-for 60 --restart-cores 1`.

| | Before (`3925a0c`) | After (`2d7b68c`) |
|---|---|---|
| First vote, s | 14.9, 13.0, 13.8 | 10.9, 11.0, 10.1 |
| Confirm p99 of the median second before the stop, ms | 519, 500, 510 | 501, 512, 512 |
| The same during the catch-up | 613, 574, 572 | 591, 610, 600 |
| Cores per validator | 0.85, 0.80, 0.81 | 0.83, 0.81, 0.82 |

The 10.9 s are 1.2 s for the checkpoint and its history, 1.4 s to replay 103 blocks, and 8.2 s to sync 446 blocks, of which
0.05 s waited for a download. The handshake takes 0.3 s, beside the sync. Nothing was measured again at 100 validators,
nor from an empty disk.

**Each change by itself.** Two validators of the busy machine (load average 19 to 210) restarted at the same time, one
with the change switched off, on swapped cores in the second of three pairs. Two cores differed by up to a factor of 1.8
there, so the times to the vote are mostly noise, and the last column says more.

| Change | First vote without, s | With, s | What it removes |
|---|---|---|---|
| The history is verified in batches of hashes, and only unexpired nonces are decoded | 19.0, 20.1, 18.7 | 19.4, 15.2, 18.3 | `checkpoint_ms` 3,950, 4,137, 3,105 became 3,146, 2,601, 1,731 |
| Checkpoints are deferred while far behind | 26.2, 20.8, 17.9 | 21.3, 13.6, 10.8 | 0.95, 0.51, 0.65 s of the checkpoint thread. The rest of the difference is the cores, and a longer replay in the second pair |
| Peers send no gossip or shards to a node that is far behind, and it sends no heartbeats | 15.1, 17.3, 16.9 | 19.5, 13.7, 15.0 | Too little to show among 8 validators; see below |

The number of peers matters for the others, so they were measured with `jonquil-chaos measure --restart` at 100 validators:
virtual time, 12 ms a block, no boot, one validator each in us-east, us-west and asia. It does not charge for frames, which
cost about 100 µs each on the two-core machines.

| Change | Figure | Without | With |
|---|---|---|---|
| No gossip, shards or heartbeats (400 tx/s, one seed) | Frames until the vote | 9,188, 9,133, 9,104 | 2,730, 3,074, 2,544 |
| A remote peer's initial latency is 400 ms, not 100 ms (three seeds) | First vote, s | 5.9 to 7.2, median 6.7 | 5.8 to 6.6, median 5.9 |
| No announcement is pulled for a block that sync has delivered (one seed) | Pulls of all validators | 1,450 | 0 to 4 |

**Cost.** A node that stops again before its first checkpoint after a catch-up replays all that it synced. One run did:
508 blocks in 9.6 s. A limit of 8 intervals bounds it.

**Wrong guesses.**

- *The download is the bottleneck.* The old code reached 5.9 to 7.2 s in the model, and 12.8 to 13.3 s at 24 ms a block, within
  2 s of what execution allows. A larger window was therefore not built.
- *Gossip is verified in vain.* A node more than 16 blocks behind already skipped that. It still paid for the frames.
- *The allocator returns pages and faults them in again.* `MIMALLOC_PURGE_DELAY=-1` gave 22.4 s against 22.0 s in one pair.
- *Execution waits for the engine between blocks.* It is hardly ever idle, so executing ahead of the commit was not built.

**Rejected without building.** Merely omitting the heartbeats does not shed the gossip: the node's requests and relayed
batches keep it reachable for its group. Several blocks cannot share one overlay, because the slots that new keys take,
and so the root, depend on the block boundaries.

**Open.** The catch-up still takes twice its roofline on one core, and a host of half the speed probably misses 15 s.

## Submissions at the onset of an outage

With 33 of 100 validators frozen, submissions at the onset took up to 6.4 s. With 9 of 28 frozen on one overloaded
machine, a whole region among them, the longest at the onset took 4.3, 3.5 and 3.2 s. With clients that knew only the
surviving nodes it took 2.6, 2.0 and 2.0 s, in alternating runs. So the excess is the client's failover, not gossip through
frozen relays. From reading the code: the first attempt waits 1 s, and each later one at a frozen node up to 1.5 s, or 2 s
without a connection, because the first slow confirmations raise the resend timeout. Healthy nodes are suspended for late
confirmations meanwhile, which ranks the untried frozen ones first. Nothing was changed. Probing the next endpoints in
parallel when one is suspended should remove the repeated waits.

## A slow host that falls behind

**Problem.** On 100 machines the slowest hosts stayed seconds behind under load. `jonquil-chaos predict --validators 16 --accounts 100000 --rate 20000
--duration 20s --slow 1` showed why. A node that is behind verified the signatures of decided blocks. That made reconstruction miss its 150 ms, so it also
downloaded them, and it still received and verified the gossip. It settled just below the lag at which it would have shed that work.

| Build | Speed 0.3: blocks behind; downloaded | Speed 0.2: height after 19 s of load, of about 250 |
|---|---|---|
| Before | 15 to 21; 156 | 157 |
| A decided block needs no signature check | 6 to 7; 0 | 161 |
| Also: the gossip is shed from 16 proven blocks behind, not 27, and until the node is no longer syncing | | 221, and gaining |

Postponing the verification of gossip while behind was built too. It gained 14 heights at speed 0.2 by itself, but 4 beside the last row, and was
removed. The quota of deferred messages rose from 32 to 128 per sender, to cover the two windows that a node rebuilds from; that was not measured.

## With streaming heights

Four validators at 20,000 tx/s with a fee, data on tmpfs, the restarted one pinned to two cores that other work shared (load average 25 to 46).

| Case | Boot, s | First vote, s | CPU, s | Of that, execution |
|---|---|---|---|---|
| Down for 60 s | 4.4, 3.4 | 18.0, 17.9 | 25.0, 24.3 | 11.3, 12.2 |
| The same with `snapshot_threshold = 500` | 5.9 | 16.7 | 18.5 | 3.3 |
| Empty disk | 0.4, 0.4 | 21.6, 20.0 | 19.9, 17.3 | 6.5, 5.8 |

The execution thread runs for 83% of the sync, at 7 to 8 µs per transaction, and no function has more than a tenth of it. The index takes 2.9 s at low
priority, and receiving 1.9 s. The aim of 10 s is missed. A snapshot halves the CPU time after the boot, so it should win where only one core is free. It is not
the default, because the backfill then downloads the skipped blocks a second time, and their receipts are unavailable until it has.

**A region returns.** In `predict` with 40 validators, us-east came back after 30 s (`--reconnect-after`), and the validator that was traced caught up in 7 s.
Confirm p50 / p99 by second were 438-514 / 577-621 ms in the last seconds of the outage, 437-489 / 557-616 during the catch-up, and 325 / 426 right after it.
