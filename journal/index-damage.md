# Damage in the index, and lost replies

One flipped bit made a node deny a confirmed transaction, exit at each start, or lose its compaction thread. The source of
`lsm-tree` 3.1 shows why: table blocks have checksums, but the checksum of the list of tables is written and never verified. `fjall`
compacts on its own thread, which ends at the first error.

| Option | Result |
|---|---|
| Catch panics around `fjall` | A damaged count sizes an allocation, whose failure aborts. A damaged list can also hide a table without any error |
| Own sorted files with checksums | Needs an incremental compaction for billions of entries |
| **Drive `lsm-tree` from the writer thread, and verify the list first** | Every error and panic arrives in one place. The tables of 0.1.0 are kept, by a rename |

The cost is that no run is written during a compaction. Memory holds four runs, 40 s at 20,000 tx/s, and an overflow is read from the block
log again. I did not measure this under load.

A rebuild in a running node can start between a lookup's check of the coverage and its read, so both happen under one lock.
The expiry of tracked transactions no longer waits for the index: a long rebuild would have filled the tracker and refused everything.

A follower used to search after forwarding, when it can no longer refuse. It now searches first. To keep that from blocking submissions for a whole
rebuild, the last 120 s are indexed first.

| Answer to a lost reply | Result |
|---|---|
| Any error | The released client reports it as a refusal |
| `pending` or `unknown` | Wrong for a transaction that has already committed |
| **Close the connection** | The same as a crash, which every client handles |
