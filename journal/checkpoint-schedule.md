# Checkpoints by the work to replay

All new figures are single runs of one validator on a shared machine with a load average of 50 to 110.

**Problem.** A checkpoint every 17 s wrote 6.7 MB/s on an idle chain of 2 million accounts.

**Choice.** Count the bytes since the last selected height, and select every 64th interval anyway, so that nodes that counted from different heights converge. Aligned spans of
powers of two need no such height, but their distance varies by a factor of two.

| MB/s written | Votes | Blocks | Index | Checkpoints | All |
|---|---|---|---|---|---|
| Idle | 0.20 | 0.11 | 0 | 0.10, computed | 0.41 |
| 20,000 tx/s offered, 18,000 confirmed | 0.19 | 6.07 | 0.22 before merges | 2.99 | 9.5 |

- The vote log first counted 2.6 MB/s. Its padding was one write, and so one large folio, which each vote dirtied. Writing it by pages gave 0.2.
- The scrubber read 15 MB/s. It descends, so the kernel's read-ahead was wasted. Without that it reads 8.1 to 8.3.

**Cost.** A start replays more, and a restore on an idle chain syncs up to 18 minutes of empty blocks. Starts with 2 million accounts took 6 to 8 s on this machine.

## A start with 27.6 million entries

The node was killed just before a checkpoint was complete, which is the worst moment: 1,090 blocks to replay. Ten cores.

| Build | Load, s | Replay, s |
|---|---|---|
| One thread | 12.2, 17.2 | 8.4, 14.7 |
| Chunks verified on every core | 8.1, 10.4, 10.5, 11.9 | 7.5 to 14.7 |
| Key tables built on every core too | 7.6, 8.3 | 14.0, 14.1 |

That is 22 s against a target of 15. The kernel's zeroing of new pages was 8.6 of the load's 19 CPU seconds. Writing the checkpoint took 37 s on the shared disk, so a shorter
interval cannot remove the replay. Incremental checkpoints could, and were not built.

### A parallel key index

A third of the start's CPU time was in page faults, many of them on one thread: the walk of the key list, and copies of all leaves. Each chunk now writes the nodes of its own proof into the tree.
The index visits slots in parallel instead of following links. It accepts the same states: if every link ascends and all targets differ, the links form one cycle through the sentinel.

| 27 million entries and 573 blocks, in memory; ten cores, alternating | Load, s | Replay, s |
|---|---|---|
| Before | 5.0, 3.5, 3.3 | 5.6, 5.3, 5.5 |
| Parallel tree and index; six threads for the roots and writes of the replay | 1.8, 1.4, 1.8 | 4.9, 3.8, 4.1 |

The peak RSS of that start rose from 3.3 to 3.7 GB. The copy of the state for undecided blocks is parallel too; its own gain was not measured. One of four validators on an idle machine
was then active 7.5 s after a kill at the worst moment, and 23 s after the loss of its disk, so incremental checkpoints are not needed. Before the change, a follower with one upstream took 67 s from an
empty disk, half of it for the feed's limit of 48 MB/s.

The 6 to 8 s with 2 million accounts came from the machine's load. On three cores that it shared with a validator and the driver, a follower took 6.0 s with the fixed interval of the last release (257 blocks), 5.8 s with
this schedule (469 blocks), and 6.5 s with three replay threads. The replay therefore uses at most half of the cores. It now dominates. Not tried: omitting the hashes of all blocks but the last.
