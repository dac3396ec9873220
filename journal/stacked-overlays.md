# The cost of stacked overlays

## Problem

With a block every 50 ms and 4 to 6 undecided, the execution thread of a 2-core validator took 9 µs per transaction at
20,000 tx/s, against 4 µs with one block of 3,000 at a time. `OverlayTree` applies each overlay twice, which was the first suspect.
The goal was to halve the thread's CPU time. **It fell by about 5%.**

## Method

`execution_speed --transaction-count 1000 --blocks-per-second 20 --block-count 300 --fee 1 --depth 5` drives the execution worker on
2 million accounts, and evicts the caches before each job. The development machine had no instruction counter, and one binary
varied by 40% under its load. Two binaries that run at once on the same core agree to about 1%, so each single change was measured
as such a pair, on four cores, without link-time optimization. Every variant gave the same state root.

## Where the time goes

| Part | Share |
|---|---|
| Application, of which prefetching is 12 points | 44% |
| Leaves, tree nodes and key links | 28% |
| Receipt and event trees | 3% |
| Write to the speculative state | 12% |
| Write to the committed state | 12% |

The profile is flat. The hottest instructions of the writes and of the leaves are prefetches, so those wait for memory.
Stacking adds 11-15% to a block at depth 0, version 2 of the rules 11-14%, and the fee 0-3%. The fee check has its own thread,
which took 0.01 core. 94% of the benchmark's resident memory was in huge pages.

## Options

| Change | Gain by itself | Kept |
|---|---|---|
| Write an overlay to the speculative state after its result is sent, not when its child arrives | No CPU time; the write leaves the path to the precommit | Yes |
| Record pages of 16 slots, not 64, and a prefetch of the bytes that a change of length moves | 2-5% | Yes |
| Encode and decode balances without copies of variable length | 1-2% | Yes |
| Sort messages by length before hashing them in lanes | About 1%; 2-3% together with the previous row | Yes |
| Debit a balance in one lookup | 0-2%, for one more method of `OverlayBuilder` | No |
| Keys of 32 bytes, not 88, in the B-tree of samples, with the rest on the heap | 1% slower | No |
| One code generation unit for the state and the exchange (idle machine) | None with link-time optimization | No |
| Read through the overlays, without a second state | Not built: at most 12%, less a lookup per overlay for every key and tree node | No |

All kept changes together, in release builds on an idle machine, as medians and ranges of four runs:

| Per block | Before | After |
|---|---|---|
| CPU time | 6.15 ms (5.96-7.81) | 5.82 ms (5.57-6.11) |
| From the job to its result | 5.51 ms (5.34-6.94) | 4.82 ms (4.62-5.05) |

## Checkpoints

On a validator, the checkpoint thread spent 2.9% of the process's time in the kernel's allocation and clearing of pages. The likely
cause is that each checkpoint fills new page cache, and that each untouched page of a virtual machine faults in its host. The writer
now evicts the file's pages after each fsync, so that the next chunk can reuse them. Writing 128 MiB in that pattern on the
development machine took 98-122 ms of CPU time, against 87-121 ms without eviction: no difference. The effect on a validator was not
measured by itself. A restart, or a peer that fetches the snapshot, now reads the file from the disk.
