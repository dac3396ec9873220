# The speed of block execution

## Problem

Execution, the two roots and `State::apply` are on the critical path of every confirmation. On 2-core virtual machines
they took about 40 ms of CPU per block of the built-in workload, which is all the time that the prevotes hide. The goal
was half of that or less.

## Method

`cargo run --release -p jonquil-workload --example execution_speed` runs generator blocks on 2 million accounts and
prints the median thread CPU time of each phase. It reads 64 MiB before each execution and each apply to evict the
caches. The machine (32-core AMD EPYC with AVX-512 and SHA-NI) was shared, at load average 50-100, and one binary's total
varied by a factor of 1.7. None of the figures below comes from the 2-core machines.

## Result

Before and after, run at the same time; medians of the runs' totals.

| Transactions per block | Runs | Before, ms | After, ms |
|---|---|---|---|
| 4,000 | 11 | 25.5 | 13.1 |
| 4,000, with a live snapshot | 5 | 30.6 (apply 5.5) | 13.2 (apply 1.7) |
| 8,000 | 5 | 54.2 | 23.0 |
| 30,000 | 3 | 232 | 91 |

## Steps

Each row adds to the previous one. All eight binaries shared one core, so that they had the same neighbors; medians of
four such runs, in ms for 4,000 transactions. Differences below 0.5 ms are noise.

| Step | Application | Roots | Apply | Total |
|---|---|---|---|---|
| Start | 13.2 | 13.6 | 3.8 | 30.5 |
| 1. Multi-buffer SHA-256 for both trees | 13.8 | 12.2 | 4.0 | 30.2 |
| 2. Entry cache, prefetched index, batched searches, writes by leaf | 13.1 | 7.9 | 1.5 | 22.6 |
| 3. Exchange: decode once, remember the best price, update in one lookup | 10.7 | 7.8 | 1.6 | 20.0 |
| 4. Prefetch the entry cache itself | 8.8 | 8.4 | 1.6 | 18.5 |
| 5. Prefetch the patches and values before encoding leaves | 8.2 | 6.9 | 1.6 | 16.7 |
| 6. A level stores the sequence of its oldest order | 7.8 | 7.2 | 1.7 | 16.2 |
| 7. `insert_value` skips the lookup of a new queue entry | 7.4 | 7.2 | 1.7 | 16.2 |

Step 2 is one rewrite, whose parts were not measured separately:

- A key is looked up once per block. Its slot and its index hash are carried to the delta and to `apply`.
- The index is a linear-probing table, because `hashbrown` cannot prefetch a bucket and reads two cache lines per lookup.
  Its keys still go through SipHash; only the per-block cache uses a faster hash, with a new seed for each block.
- The predecessor searches of all new keys advance together, one record per pass.
- The delta sorts patches instead of building a map of records. The undo log of a snapshot is a bitmap and a byte buffer.

Steps 6 and 7 are within the noise here. With one binary per core, 11 runs gave totals of 15.3, 13.6 and 13.1 ms for
steps 5, 6 and 7, so both were kept.

## What failed

- **Multi-buffer hashing first made the roots slower**, 15.9 ms instead of 13.0-13.8. `tape_sha256::hash_many` compares
  each message's empty prefix with `memcmp`. The empty slice has a dangling pointer, and glibc's AVX-512 `memcmp` does a
  masked load from it; that took 18% of the profile. An empty prefix with a mapped address removed the cost. The library
  is young and the roots depend on it, so a test compares it with `sha2`, and small batches, such as the proof of one
  key, still use `sha2`.
- **The entry cache alone did not speed up the application** (step 2). `perf annotate` showed cache misses inside it: one
  block's entries exceed the 1 MiB second-level cache. Step 4 prefetches them.
- **Huge pages needed no change.** `mimalloc` already requests them: 286 of 303 MiB resident were huge pages.
- **A sweep of 50,000 orders did not gain**: 106 ms before and 109 ms after, with the roots.
- **Indexing all keys of a restored state in one batch** added 50 MB of resident memory. Batches of 4,096 do not. The
  build and the restore of 2 million balances went from 0.8-0.9 s to 0.3-0.6 s.

## Not tried

The remaining profile is flat; the largest part is hashing, about a sixth. Linking the orders of a level to each other
would remove the queue entries, and so half of the insertions and deletions, but each order would grow by 80 bytes and a
cancel would rewrite two more. The receipts tree and the state tree could be computed on separate threads.
