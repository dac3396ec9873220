# An index of immutable runs, and partial reads of blocks

All new figures are single runs on a shared machine with a load average of 50 to 110.

**Problem.** The LSM tree had random keys, so each compaction rewrote old entries: 2,497 kB for 600 new transfers after 100,000, and a write
amplification of 13 in a scaled model. A compaction blocked ingestion, and a follower read the tree for each submission.

| Question | Chosen | Rejected |
|---|---|---|
| Partition | By time. A rebuild or a backfill fills a second run, and only runs of adjacent heights merge | One run for both: its period would span the whole history, and every lookup would read it |
| Merges | 48 runs, twice: three writes per entry, and 1,370 final runs a year at 20,000 tx/s | 16 runs, three times: four writes, for 770 runs |
| Key | 64 bits. Colliding IDs each keep their entry, and the block decides | 128 bits, which nearly doubles an entry |
| File | A B-tree with a digest in each pointer, so that a run in the archive still proves absence | Checksums, which a forger can recompute |
| Submissions | Exact sorted keys of the last 120 s | A Bloom filter, whose false positives would read the disk |

At about 18,000 tx/s a validator's writer took 0.25 µs per transaction and wrote 0.22 MB/s before any merge. A rebuild with accounts ran at 300,000 tx/s from
a cold disk and about 430,000 from an archive directory, on ten cores; decoding the blocks dominates, so 8 threads share it. A live load of 400,000 tx/s was not run.

**Limits.** A lookup without `validFrom` reads every local run. The manifest is rewritten with each run, at about 180 bytes per listed run.

## History pages

A page of 100 entries read, decoded and hashed each of its blocks, and hit the 200 ms limit. An outline now has the offsets and the Merkle node of every 32 transactions and
8 topics, and the parts are verified against the certified roots. In the block log, the outline would have put a second receipt tree on the thread for which a precommit waits.

| Page of a busy trader, about 30 blocks | ms |
|---|---|
| From the page cache | 11 to 17 |
| From a busy virtual disk | 75 to 220 |

The target of 20 ms is missed when cold, which is the usual case, because the log evicts what it writes. Each entry names the next, so a page makes a few hundred dependent reads.
Not tried: issuing the four reads of an entry together, and prefetching the blocks that the account index lists.
