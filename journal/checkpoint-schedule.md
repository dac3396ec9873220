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
