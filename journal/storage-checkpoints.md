# Checkpoints: paced writes, and when an old one may be deleted

**Problem.** A checkpoint shares the disk with the logs, whose fsyncs are on the voting path.

Latency of a 4.6 KB append and `fdatasync` while another thread writes 100 MiB. Measured with a script of plain system
calls: ext4, a shared and noisy virtual machine, three alternating runs.

| Writer | Median, ms | p99, ms | Maximum, ms |
|---|---|---|---|
| One fsync at the end (11-48 samples) | 1.05, 0.97, 1.01 | | 25, 24, 29 |
| Fsync per MiB, then 25 ms pause (over 600 samples) | 0.98, 1.17, 0.95 | 4.8, 4.9, 4.5 | 6.9, 8.0, 9.4 |

I chose pacing. All validators checkpoint at the same heights, so one long stall would hit a whole quorum at once. The
cost is a limit of 40 MiB/s, during which commits also feed the snapshot's undo log. I did not measure the fsync
interval and the pause separately. The checkpoint of a restored snapshot is not paced: until it is complete, a crash
loses the restore.

Rules that follow from recovery:

- A checkpoint is completed only after the block log has fsynced its height. Execution can run ahead of the log, and
  two checkpoints ahead of it would have displaced the last usable one.
- A start deletes the checkpoints that it skipped, since "keep the two newest" would otherwise keep them.
- A start discards blocks that do not extend its chain, so a wrong genesis file would erase the log. `chain.id` makes
  that an error. Likewise only checksum failures, missing files and `EIO` count as damage; a denied permission does not.

Open: one damaged block inside the history of both checkpoints causes a replay from genesis. Fetching only that block
from a peer would avoid it, but needs the engine to start with an incomplete replay set.
