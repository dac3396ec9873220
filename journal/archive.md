# An archive in object storage

**Problem.** A node keeps 600 GB a day at 20,000 tx/s, and retention deleted confirmed history.

| Question | Chosen | Rejected |
|---|---|---|
| Objects | Data of 256 heights, and a manifest with the certificates | Segments, which differ by node. Certificates in the data: they differ too, so sharing nodes would each store all |
| Size | Single writes of 16 MiB | Multipart uploads, which a kill leaves open and whose name is needed before the digest |
| Readers | Only RPC | The block log's reader, which votes and peers also use |
| Import | Manifests against the accumulator; data at each read | Execution, at 5.9 times the chain's rate |

**Measured,** in single runs on a busy machine. With SeaweedFS at 10,000 tx/s for 300 s, all 3,000,000 transactions were confirmed, the disk stayed between 611 and 749 MB once retention began, and the first
payment stayed provable. The archive's threads took 3.8 µs per transaction. The server was paused for 25 s: reads failed after 5 s, and the run's longest commit gap was 367 ms.

A new follower imported 1.58 million transactions from a directory in about 3.7 s, 21 times the rate of 20,000 tx/s against a target of 30. It first waited 12 s, probably for the scan of the accumulator tiles.
[history-benchmarks.md](history-benchmarks.md) has the later runs.

**What failed.**

- `recover prune` trusted the local record, and deleted the only copies after an archive was lost. It now reads every copy.
- An imported manifest ended the backfill, so validators that replaced their disks in turn ended with one damaged copy. An archive now never replaces a backfill.
- A lost object of a partly deleted bundle stopped retention for good. The node now stores the remaining heights, and imports the others if the object returns.
- A read beyond a truncated object counted as an unreachable archive, so an index rebuild retried it forever.

**Open.** A validator without `retained_blocks` backfills
every block although it has an archive, by design.

After a restore, the first scan of the accumulator tiles could run before the restored accumulator was set. It now waits for the restore. Before, the tiles arrived only with the
next scan, 10 s later, which delayed an import, and `/readyz` was 200 too early.
