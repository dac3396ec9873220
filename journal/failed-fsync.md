# Starting after a failed fsync

## Problem

After a failed fsync, Linux marks the pages clean and reports the error once. The node stopped, but its next start read the last segment
from the page cache, fsynced it without error and voted on top of it. A power loss then erased those blocks. Once the simulated disk
behaved like this, the existing crash tests of the block log and of the backfill failed. Checkpoints and change proofs had the same fault
with their names: a start trusted a rename whose directory fsync had failed, or had not been reached.

## Options

| Option | Verdict |
|---|---|
| Truncate in the process that saw the error | It may be killed first, and a failing disk may refuse |
| Drop the cached pages, and scan the disk | `posix_fadvise` is advisory |
| Overwrite the same bytes in place | It relies on each file system's extent state after a failed write |
| Copy only the tail | The format does not record which frames were acknowledged |
| **Copy the valid frames to a new file** | Chosen: it needs only a successful fsync of new pages |

The first four were rejected by reasoning. A checkpoint is too large to copy, and its content is durable before it has a name, so a start
renames it away and back. A segment index whose name is lost is rebuilt.

## Cost

`open_ms` with a full segment of 127 MiB, on ext4 on a busy virtual machine, alternating: 82, 115 and 82 ms before; 282, 237 and 236 ms
after. A slower disk pays more, and the start needs that much free space. The failure itself was tested only on the simulated disk.
