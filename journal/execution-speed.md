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

## Large blocks: lazy key order and helper threads

A block of 29,000 transactions took 120 ms on a 4-core validator, which limited it to 130,000 tx/s. Three changes:

1. **Batches.** The leaves are encoded and hashed 1,024 patches at a time, the searches and the tree levels likewise, and
   `apply` writes the records, the index and the tree independently.
2. **Lazy key order.** Every insertion went into a B-tree of 88-byte keys, and every deletion into a hash map, so that an
   iteration could see them. Few keys are ever iterated over. Now a write is logged under the first 4 bytes of its key, an
   iteration sorts in one such group, and the delta sorts the new keys once. With it, matching looks up the next queue
   sequences together instead of following links, and the runs of deleted keys are resolved in arrays.
3. **Helper threads** take the batches, and the receipts and events trees.

CPU time in ms for 8,000 transactions without helpers. The binaries shared one core of a loaded machine; three such runs:

| Start | Step 1 | Steps 1 and 2 |
|---|---|---|
| 34.3, 36.1, 51.5 | 33.2, 36.3, 50.9 | 30.9, 30.6, 44.5 |

Wall time in ms of execution, roots and apply, alternately on an otherwise idle machine; the median and the range of three
runs. The state roots of all variants were equal. A sweep takes 50,000 distinct makers from a book of a million orders.

| Block | Start | No helper | 1 helper | 3 helpers |
|---|---|---|---|---|
| 8,000 | 24 (23-24) | 23 (22-34) | 20 (19-29) | 21 (20-24) |
| 30,000 | 101 (87-137) | 81 (76-111) | 73 (67-85) | 59 (59-62) |
| 4,000 and one sweep | 249 (204-274) | 202 (195-281) | 165 (149-183) | 159 (145-160) |
| 4,000 and four sweeps, cut to 65,536 matches | 269 (260-277) | 273 (252-381) | 212 (186-225) | 200 (183-205) |

Step 1 alone gains nothing, and step 2 gains nothing measurable for a sweep. Helpers cost CPU time: 26 ms with one and 30 ms
with three instead of 23 at 8,000 transactions. So blocks below a size stay on one thread, and that size is three times larger
with one helper than with three. At 8,000 transactions, execution and the roots take about 18 ms; the goal of 30 ms on a
host half as fast is not met.

Forcing the key builders inline, so that their copies have constant lengths, gained nothing (26.1, 29.7 and 28.2 ms before;
27.3, 29.3 and 28.4 after) and was removed.

## Not tried

The application is now most of the time, and its profile is flat. A helper could decode transactions and read their committed
entries ahead of it. Executing markets in parallel needs conflict detection, because they share the quote balances. Linking the
orders of a level to each other would remove the queue entries, and so half of the insertions and deletions, but each order
would grow by 80 bytes and a cancel would rewrite two more.
