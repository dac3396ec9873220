# The fee check, and the CPU time of execution

## Problem

At 40,000 tx/s on 100 two-core validators, the slowest hosts fell seconds behind. Execution was the largest thread, at 6.3 µs per
transaction. The proposer's fee check, which lies between the block time and the announcement, took 19 ms on average.

**The fee check now takes a quarter of its time. The code of execution gained only about 4%.**

## Method

`execution_speed --transaction-count 3200 --blocks-per-second 12 --block-count 200 --fee 1 --depth 4`, with thin link-time
optimization, on an idle AMD EPYC without AVX-512 IFMA. All variants ran side by side, six times, and gave the same state root.
Each row adds to the previous one. Times are per block: the median and the range.

| Change | CPU time of execution, ms | Fee check, ms | Kept |
|---|---|---|---|
| Start | 16.3 (15.7-17.6) | 6.5 (6.3-6.9) | |
| Key samples in sorted segments of 24-byte entries, not in a B-tree of 88-byte keys | 15.6 (15.5-17.4) | | Yes |
| Each leaf has its own spare bytes, so a change of length moves no other leaf | 15.5 (14.9-16.5) | | Yes |
| Inline key comparison and a prefetch of the new leaves; a debit in one lookup and fewer slow copies; the new fee check | 15.8 (15.6-17.0) | 1.7 (1.7-1.9) | Not the first two |
| One code generation unit | 15.4 (15.1-17.5) | 1.7 (1.6-1.9) | Yes |

The ranges of execution overlap, so only the fee check's gain is certain. The kept combination was not timed by itself. Prefetching
shorter segments of samples gained about 1% in pairs of runs on one core, and was dropped.

## The fee check

It decoded every transaction of the undecided ancestors and read its payer's balance, so the draft was only a fifth of the work.

| Option | Result |
|---|---|
| Read only the balances of the draft's payers | Still about 290 ns per ancestor's transaction on a loaded machine, in cache misses and decoding |
| Every validator sums each block's debits | Not built: 99 of 100 would not use the sums |
| One total per ancestor | Not built: it clears the rich accounts of the built-in workload, and would make real blocks execute twice |
| **An upcoming proposer sums each ancestor when it arrives** | Chosen. A cache miss only costs time, and the key of the cache is the block ID and the fee |

The sums read no grant, so they charge both a trade key and its account. That can only send a block to the exact check.

## Why execution is hard to speed up

A block of 3,200 transactions touches 11,200 keys, inserts 2,900 and deletes as many. The format then fixes 6,800 leaves (1.7 MB) and
12,400 tree nodes. With 30,000 accounts instead of 2 million, a block took only 13% less. So the guess that misses in the large state dominate was
wrong: the work on the order books does, and it is spread over dozens of functions. The two writes of a block are about a fifth.

One state with undo records for readers would save one write and half of the memory. It was not built, because uncommitted writes would
then be in the structure that reads, proofs and checkpoints use.

## Compiler

Fat link-time optimization with one unit took 14.7 ms (14.4-14.8) against 16.9 (16.3-21.7), in three alternating runs, of which two of
the slower side had a busy host. A validator at 40,000 tx/s used 1.48 cores against 1.65. A later series at 30,000 tx/s gave
1.35-1.53 against 1.36-1.63. The build takes 6 minutes instead of 2 on 32 cores.

Profile-guided optimization, with thin link-time optimization, ran beside that build six times at 25,000 tx/s. Execution took 2-13% less
(median 10%), but the whole validator, which signatures dominate on that machine, at most 1% less. That does not pay for a training run in each build.

## Storage

- **Evicting the block log's pages after each 8 MiB failed.** On fresh virtual machines, half of that thread's time went to clearing
  untouched pages. On 100 machines that had run before, the thread took 0.019 cores with eviction and 0.017 without, and the
  scrub, which then read from the disk, 0.009 instead of 0.003. It was reverted, and [restored](critical-path.md) after longer runs.
- Checkpoints take 0.005-0.011 cores, and the index 0.008 at 20,000 tx/s. The per-second latencies of two runs of 120 s at that rate
  showed no spike with the period of either, so neither was changed. Those runs end before the first compaction.
- **The index's compaction grows with the history, and is not solved.** With runs and tables scaled down 32 times, 8 million entries, which stand
  for 3.5 hours at 20,000 tx/s, wrote 231 bytes each against 24 before the first compaction, and CPU time grew alike. Level ratios of 5 and 3
  instead of 10 gave 244 and 227. Tiered compaction would write less, but the library does not export the types that a strategy needs.
