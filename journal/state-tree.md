# The authenticated state

## Problem

Execution and the new root must fit in the flight time of the prevotes, about 40 ms, without changing the state that
readers see. Balances, absent accounts and book depth need proofs. Three million entries must fit in well under 450 MB,
and checkpoints must not stall commits. The goal for a block of 4,000 transactions was 10 ms. **It is missed: 20 ms on
uniformly random keys.**

The times in this entry are those of the first implementation. [execution-speed.md](execution-speed.md) records the later
work, which about halved them and kept the tree shape.

## Method

2 million balances (37 + 16 bytes) and a million orders (48 + 48 bytes). A block updates 7,000 random balances, inserts
1,000 random orders and deletes up to 1,000. Temporary timers around each phase gave the median of 40 blocks; each variant
ran three times, side by side with the others. The machine (AMD EPYC, SHA-NI) was shared and noisy: one binary took 20,
20 and 30 ms, and the criterion run at load average 30-80 took 37 ms. Ranges are the best and the worst run.

## Tree shape

| Arity | Slots per leaf | Hashing, ms | Whole execution, ms | Proof of one key, B | RSS, MiB |
|---|---|---|---|---|---|
| 2 | 4 | 12.0-12.8 | 25.8-30.8 | 904 | 364 |
| 3 | 4 | 7.8-10.0 | 19.0-30.9 | 1,064 | 351 |
| **4** | **4** | **7.9-10.3** | **19.8-30.3** | **1,192** | **347** |
| 5 | 4 | 7.5-8.6 | 19.9-26.5 | 1,320 | 345 |
| 8 | 4 | 8.0-8.3 | 20.0-23.2 | 1,672 | 344 |
| 5 | 2 | 7.8-9.7 | 19.8-29.2 | 1,266 | 373 |
| 4 | 1 | 9.5-9.7 | 20.4-21.4 | 1,111 | 437 |

- I expected arities 3 and 5 to win by 15%, because their children and the SHA-256 padding fill whole blocks. From 3 to 8
  the difference is within the noise. Arity 4 has smaller proofs than 8 and keeps pages and chunks at powers of two.
- Hashing four records into one leaf saves 90 MiB at the same total time, for 81 more bytes of proof.

## Where the 20 ms go

| Phase | ms |
|---|---|
| Hashing leaves and parents | 8.0 |
| Application: 7,000 reads, 9,000 writes, decoding, receipts | 4.6 |
| Sorting and encoding the changed leaves | 2.6 |
| Predecessors of the insertions | 1.9 |
| Collecting updates, unlinking deletions | 1.5 |
| Receipts tree | 1.3 |

One parent hash takes 170 ns, so the two trees are bound by single-stream SHA-256, and alone take 9.3 ms. Applying takes
2.7-3.5 ms, over half of it in the key index.

| Change | Gain by itself | Kept |
|---|---|---|
| `prefetch_keys` per 128 transactions: hash, probe and load in separate passes | Application phase from 11.7-18.5 to 4.6-7.6 ms | Yes |
| The same for the changed leaves before encoding | 0.2-0.6 ms in two runs, 3.2 ms in one with a noisy baseline | No |
| Transparent huge pages (`glibc.malloc.hugetlb=1`) | 0.8-4.0 ms of execution, 0.6 ms of apply | No: it is a property of the process |

I had budgeted 2.5 ms for the lookups. The first version spent 14 ms in the application phase, more than on hashing: each
lookup is four dependent cache misses. Not tried: multi-buffer SHA-256, the largest remaining gain, which needs `unsafe`
or another library; and a comparison with `qmdb` on this workload.

## Chosen by reasoning, with no measured alternative

- **Links name a slot, not the next key.** A record is the same bytes in memory, hashes, proofs and chunks, and hashing
  reads no second record. A range proof pays with one more leaf.
- **Records are packed in pages of 64.** Fixed slots for the largest entry would take 1 GB. Every large array is paged and
  the hash index has 256 shards, so growth never moves a large allocation.
- **Ordered search samples one key in eight** into a B-tree and follows the links from there. A full B-tree would store
  every key twice. The sample is chosen by a randomly keyed SipHash, so clients cannot build an unsampled run, and it
  affects no result.
- **Deleted entries carry a path-compressed skip link** in the overlay. Without it, a sweep that seeks after each
  deletion is quadratic. With it, 50,000 seeks and deletions and their root take 77 ms.
- **Snapshots use an undo log.** Copy-on-write pages would copy about 40 MB per block and soon double the records. The
  log's measured cost is 3-5 ms more per apply, and a chunk holds the read lock for 0.13-0.17 ms.

## What the tests found

For an inverted range (`end <= start`), the verifier accepted two different first slots. Both gave the correct, empty
answer. The traversal now stops only at or after `start`, so one first slot is valid.
