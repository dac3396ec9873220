# Detecting a restored vote log

## Problem

Of four validators, A, B and C confirmed a payment while D was down. Then C went down, and A and B were restored from copies of their
data directories. Nobody who was running had seen their newer votes, so the handshake revealed nothing, and A, B and D certified a second
block at a confirmed height. To the peers this is the same as a restart with intact disks and `f` down, which must need no operator.
Only the node can tell the two apart.

## Options

| Option | Result |
|---|---|
| Never count oneself in the handshake | A restart with `f` down would need an operator |
| Record the log's inode number | ext4 gave a recreated file the same number in 20 of 20 trials |
| Also the device number | It can change at a remount, which would stall a chain after a power loss |
| Also the birth time | Detects copies, but not `cp` over the file or `rsync --inplace` before the next rotation |
| The inode generation instead | The same gap, and an `ioctl` that not every file system has |
| Compare the change time with a time in the frame | `chown`, which systemd runs on a state directory, and a torn append look like a restore |
| The fsynced length in an extended attribute | `cp -a` restores it together with the content |
| **An empty marker file: its inode number and birth time in the log, the log's sequence number in its name** | Chosen |

Only the second row was measured; the others were rejected by reasoning. A restore at the file level either leaves the marker, whose name
is then ahead of the log, or replaces it, which changes its identity. The name is changed after the fsync of the frame,
so no crash can put it ahead of an intact log. It also turns a truncated log or a damaged last frame, which used to read as a torn
tail, into a detected rollback.

## Cost

One rename per vote. With a script of the same system calls (ext4, a busy virtual machine, 4.6 KB frames, three alternating runs of 300),
the median rename took 23, 25 and 27 µs, and the append with its fsync 479, 417 and 478 µs. Renaming after the vote has left would hide
that time, but a kill in between would leave the newest vote unprotected.

## Homes that have never run

`init` and `testnet` write homes that are then copied to their machines, so their logs name no marker, and the first start creates one. A
backup of such a home is identical to a new one. Restored over the directory it meets the marker; restored in place of it, only peers can
reveal it. Treating every unused log on a running chain as rolled back was rejected: a validator that starts late, while `f` others are
down, could never join.

## Adoption

The log keeps the bounds from before a copy, so an operator who forgot to adopt a moved home can still do so after a start. A rollback that the marker's
name or a peer proves is marked at once, and adoption then refuses. The signer used to skip that write when the start had already assumed a
rollback.
