# Block log: append-only, self-contained segments

**Problem.** A precommit waits for the fsync of a 2 MB body, and the next prevote for the fsync of the commit. The
log also has to serve any height, start quickly, and accept the jump in height that a snapshot restore causes.

## Growing or pre-zeroed files

An earlier measurement on another machine gave 12 ms for a growing file and 3.6 ms for a pre-zeroed one, so I expected
to need pre-zeroing. Measured here with a script of plain `write` and `fdatasync` calls: ext4, a shared and noisy
virtual machine, three alternating runs of 40 appends of 2 MB.

| File | Median, ms | Maximum, ms |
|---|---|---|
| Growing | 2.35, 2.45, 2.05 | 4.0, 3.6, 7.6 |
| Pre-zeroed (zeroing not timed) | 0.93, 1.05, 1.07 | 1.4, 1.8, 1.6 |

I chose growing files. The body is written while the prevotes are in flight, about 40 ms between regions, so 1.3 ms,
or even 8 ms, does not reach the precommit. Pre-zeroing writes every byte twice and needs a background task, and
append-only files keep `Disk` and its crash model small. The implementation takes 2.2 ms with encoding and checksum
(`cargo bench -p jonquil-storage`). Revisit this if block timelines show `body_synced_at` after `prevote_quorum_at`,
which is likeliest in a single region. Pre-zeroing was measured only in the script, not built.

## Structure (reasoned, not measured)

- A commit points to the stored body, so a block is written once. Receipts are a separate frame, so a certified header
  is read without the body or the receipts.
- No segment is appended to after a restart. Truncating a torn tail and reusing the file would need its own crash
  analysis, because unsynced sectors after a hole can survive. The cost is one more segment per start.
- Undecided bodies are copied into each new segment. References across segments would complicate retention, and would
  make a start scan sealed segments for the locked block. Rotation follows a commit, when there is normally none.
- Any non-consecutive height starts a segment, and the newest readable copy wins. This one rule covers snapshot
  history, history that overlaps stored blocks, and a restore that is abandoned for block sync.
- The height range is in the name of the index file. At 5 MB/s a node seals about 3,200 segments a day; a start lists
  them and opens none.
- Retention is off by default because it deletes receipts that clients may ask for. It bounds disk use, which is
  otherwise about 430 GB a day at that rate.
