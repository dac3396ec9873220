# The check of an old tip waits for the peers' hung archives

**Found by:** A model's review of the headers that peers serve from their archives. `checks/known_issues/tip-check-waits-for-hung-archive` reproduces it. **Open.**

**Symptom:** A validator whose tip precedes rules version 5 catches up in 11.6 and 12.6 s instead of 0.6 s, if both archives of every peer hang. The restore ends, and is linked. A later tip is checked by a block proof, which needs no archive.

**Cause:** The check and the poll for results of a retired set send the same request, `Headers`. The poll needs the certificate of that very height, which only the archive has, so a peer asks the archive before `data/headers`.

| Attempt | Result |
|---|---|
| Serve `data/headers` first | 1.9 s, but `archived-old-epoch-never-backfills` then lacks all 20 receipts |
| A second request for local headers (not built) | It must fall back to the archive for each peer without them, or a fork goes unnoticed. That is a new message for a node's first restore after the upgrade |
