# Vote log: whole states, rotation by atomic replacement

**Problem.** Every vote waits for this log. It must tell a torn tail (harmless) from damage (a possible rollback), and
stay small without pausing a vote.

Each frame holds the whole signing state and has its own fsync. An invalid frame is therefore a torn tail only if no
frame was started after it. Frame headers have their own checksum, which includes the file offset, so a later frame is
found even when the damaged field is a length. The first frame is created atomically: a log without a valid frame is
damaged, never empty. Damage in the last frame alone still reads as a torn tail.

Rotation writes the next state as a new file in place of the append. Measured with a script of the same system calls:
ext4, a shared and noisy virtual machine, 4.6 KB frames, three runs.

| Operation | Median, ms | Maximum, ms |
|---|---|---|
| Append (1,100 per run) | 0.46, 0.37, 0.41 | 115, 1.3, 1.5 |
| Rotation of a 1 MiB file (5 per run) | 2.8, 2.5, 2.7 | 3.0, 2.6, 2.9 |

I expected rotation to cost two appends; it costs about six. That is 2.3 ms extra on one write in 220, less than a
checkpoint adds at p99, so I did not build the alternative of preparing the next file while idle. I did not find the
cause of the 115 ms append; other jobs were using the disk.

A start also replaces the file. A killed process can leave a frame in the page cache only, and the node would then
resend a vote that a later power loss erases. After a failed fsync a second fsync may falsely succeed, so the state is
rewritten, not just synced.

## Overwriting padding

**Problem.** Three fsyncs of this log are on every transaction's path. On the 100 two-core machines, an append with
`fdatasync` took 3.3 ms (p90 5.9), because a new file size commits the ext4 journal, which first writes the block log's
data. Overwriting written bytes took 1.5 ms (p90 3.2). A frame had also grown to about 14 KB, because it repeated the
certificate of each lock in the window.

- **Frames overwrite padding.** A step adds three times the frames so far, up to 256 KiB, so a file has about four steps.
  Padding the whole file at its rotation would put a write of 1 MiB before one vote.
- **The padding is `0xa5`.** Zeros were the first plan. But a frame with a valid header and a bad payload is damage if
  anything follows it, and lost sectors read as zeros: a file that is zeroed from an old frame on would have become a torn tail.
- **A step has its own fsync,** or torn padding could follow a torn frame and read as damage.
- **A frame names the locks that it keeps** and holds only the new ones. Padding doubles the bytes written, and this more
  than halves them. It weakens nothing, because damage in any earlier frame already condemned the whole log.

The cost: this log no longer commits the journal, so the marker's renames become durable with the block log's next fsync
instead of the next vote's. That matters only if a power loss coincides with the loss of fsynced frames and their headers.

The figures above are of the system calls. The finished log was not timed against the old one by itself. It passed 3,000
simulator seeds, on a disk that reverts any subset of the unsynced overwritten sectors.
