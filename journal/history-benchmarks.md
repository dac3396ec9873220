# An hour of history, kills, and the import

`scripts/benchmark-history` has the method. Unless stated, these are single runs of one validator on a shared machine, with its files in memory.

## One hour

20,000 tx/s, an archive directory that reached 24 GB, a retention of 12 minutes, and the account index. Node and driver shared six cores with compilers. The build preceded the changes below.

| Tenth | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| Load average of the machine | 60 | 51 | 35 | 59 | 27 | 41 | 199 | 70 | 290 | 195 |
| p99, ms | 221 | 270 | 442 | refusals | 202 | refusals | 233 | 196 | 342 | 356 |
| Median p99 of a second, ms | 182 | 186 | 178 | 179 | 170 | 190 | 198 | 177 | 208 | 206 |
| CPU µs per transaction | 51 | 56 | 58 | 57 | 58 | 61 | 57 | 55 | 59 | 57 |
| RSS, GB | 1.18 | 1.29 | 1.55 | 2.28 | 2.28 | 2.47 | 2.47 | 2.48 | 2.48 | 2.48 |
| Disk, GB | 2.8 | 5.4 | 6.0 | 6.0 | 6.1 | 6.3 | 6.4 | 6.6 | 6.6 | 6.8 |

The ratio of the p99 is 1.6 against a target of 1.1, so the run must be repeated on an idle machine. The CPU time is flat once merges have begun. 1.5% of the transactions were refused, in four periods in which
the node got only 0.2 to 0.6 cores; none was at a merge. The RSS rose in those tenths, probably with the pool, because the allocator keeps freed memory. Ten payments of the first seconds stayed provable.
The index wrote 2.06 bytes per stored byte after its first level of merges. It leaves the disk only after the second, at about 6 hours. A month of index was not generated.

## Writes and lookups with 40 ms blocks

Release build of 227e1090, with the files on a disk, at 20,000 tx/s. Each row lasted 300 s, so it omits the idle chain's rare checkpoint and the index's later merges.

| MB/s | All | Block log | Checkpoints | Vote log | Index |
|---|---|---|---|---|---|
| Idle | 0.30 | 0.11 | | 0.19 | 0.00 |
| Under load | 10.63 | 7.12 | 2.86 | 0.40 | 0.25 |

Both totals equal those with 80 ms blocks (0.31 and 10.7).

A follower with 1,560,000 segments started in 2.6 s, and probed them for 23 s. It used 53.6 µs per submission, against 60.5 on a new chain; the difference is the noise of the shared machine.
`getTransaction` with `validFrom` took 1.92 ms at first and 0.56 ms at the median of 200 calls, against 2.67 and 0.55. These times include the Python client's HTTP request, and the files were in the page cache.

## Kills

- SeaweedFS 4.18: 56 kills, during and after each request of uploads and deletions. All 57 payments stayed provable, 24 of them only from the archive, which verified. The local writes between the requests are covered on the simulated disk.
- Merges: 11 kills during a rebuild of 28 million transactions, 9 of them inside a merge. All of 2,212 sampled IDs were found. Each start during a rebuild stores the last 120 s again, until a merge removes the duplicates.

## An unreachable archive

A rebuild ascends, so it waited at the first archived height, and never reached the local blocks. It now records the archived heights as a gap, which the existing path of the backfill fills later.
Always doing so would be simpler, but `/readyz` would then pass during every rebuild.

## Import

Reading stopped during each write of a run, and eight threads had fixed shares of 32 blocks, whose sizes vary threefold. Up to 16 threads now take 128 blocks one by one, also during the write.

With 200 s of history on eight idle cores, the multiple of the chain's rate was 42, 52 and 72 before, and 78 and 62 after. That is no evidence: the snapshot brings 120 s of those blocks, and the waits for the accumulator
and the listing dominate. The archive of one hour took 50 s on ten cores, which is 72 times its rate, or 41 with the 37 s of the restore. The earlier build has no such figure.
