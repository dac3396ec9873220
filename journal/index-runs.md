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

### Concurrent reads

A random read of 8 kB took 100 µs alone, and 13 µs in a batch of 200, so the latency bounds a page and not the bandwidth. Prefetching whole blocks of 500 kB would take 390 µs each, and
grow with the load. The account index instead stores the account's last transaction in each block, from which 16 threads follow the links of different blocks. A result is used only if its
position equals the link from the block above, so a wrong prediction costs only time.

| Median of 20 traders, ms; three alternating runs | Serial | Concurrent |
|---|---|---|
| From the disk, 8 cores | 50.0, 38.9, 28.9 | 15.9, 10.4, 12.1 |
| From the disk, 2 cores | 53.7, 35.8, 24.2 | 18.3, 14.7, 10.6 |
| From the page cache, 8 cores | 7.8, 7.6, 6.4 | 8.5, 4.8, 6.2 |

A merged run with accounts grew by 12% per block. `getOrderHistory`, and a node without the account index, still read serially.

**What failed.** The first version took 37 to 40 ms on an idle machine, against 34 to 36 for serial reads. The guess was the kernel's read-ahead of 8 MB on the runs, but a page read 2.5 MB with and
without `FADV_RANDOM`. The cause was the prediction: a rebuild descends, so the memory had lower heights than the runs, and the search stopped at enough of those.
