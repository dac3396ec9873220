# Six kinds of vote log rollback were not detected

Found by a model's review of the documented limits. The simulator had shown a second vote after one of them.

**Cause.** A node can detect a rollback by itself only if something that it can read differs from a history in which the rollback did not happen. In that other history it
restarts with `f` validators down, and must resume without an operator.

| Kind | Now | Reason |
|---|---|---|
| A power loss together with the loss of the last frames | Detected | The marker's rename is fsynced before the vote leaves |
| A backup of hard links | Detected | Each file of the log has its own marker, and the replaced marker receives a write that all its links show |
| A snapshot of the volume or machine, or a disk that loses fsynced writes | Open | Every byte and inode equals that of a restart at the time of the snapshot. Only a counter outside the disk could differ |
| The old home after a move | Open | The move reads that home and changes nothing in it, so it equals a home that was only stopped |
| A backup from before the first start, or of version 1, in place of the data directory | Open | It equals a new home that was copied to its machine, or one that is being upgraded. A marker outside `data/` would catch a restore of `data/` alone, but not of the home; it was not built |
| An old copy that an operator adopted | Open | It equals a current copy, which is why adoption is the operator's statement |
| A copy that gets the marker's inode number, without birth times | Open | The file system then reports nothing that a copy does not preserve. The change time does differ, but also after `chown` |

Treating the open kinds as rollbacks would mean that no node ever counts itself, and a restart with `f` down would stall the chain. A peer that holds a lost vote still reveals each.

The first attempt for hard links recorded the identity of the marker's directory. It missed links that are restored in place, and took every emulated power loss for a copy,
because that emulation recreates directories.

**Test.** `loss_of_the_last_acknowledged_frame_in_a_power_loss_is_a_rollback` and `backup_of_hard_links_is_a_rollback_once_it_lacks_a_frame`.

**Cost.** One directory fsync per vote log write, which commits the file system's journal, and three more fsyncs per rotation. Four validators at 500 tx/s on a
busy shared machine had a confirm p99 of 133, 132 and 133 ms before, and 144, 144 and 137 ms after; the second build also had other fixes.
