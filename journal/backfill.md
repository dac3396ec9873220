# Backfill

## Problem

A validator that restored a snapshot never fetched the blocks that it skipped, nor the receipts of the two minutes that come with
the snapshot. With default settings, replacing the disks one at a time therefore erased the last copy of confirmed transactions and
receipts. The [review of the caveats](caveat-review.md) found it.

## Options

Only the design in bold was built; the others were rejected by reasoning.

| Question | Option | Verdict |
|---|---|---|
| Source of receipts | Execute the old blocks again | Needs a second state in memory, and a start from genesis |
| | **Fetch them, and compare their roots with the certified result** | Costs only hashing |
| Direction | Oldest first | Only certificates vouch for a block, and retired keys can sign those |
| | **Newest first** | Each block has the ID that its stored child names, and the usable history grows from the first page |
| Transport | `SyncRequest::Block` and a request for receipts | Decodes on the network thread, and shares the serving queue with peers that catch up. The limit on requests for blocks that a voter already has is one in 4 s |
| | **Opaque pages of about 1 MiB, in parts** | One request in flight bounds the memory. A 16 MiB block with its receipts exceeds the message limit, so without parts one such block would end every backfill |
| Peer | The `Downloader` of block sync | Its 1.5 s timeout is too short for a rate-limited queue, and it never concludes that no peer has an item |
| | **The round-robin of `Peers`, staying with a peer while its pages are full and prompt** | A liar or a slow peer costs one request per round |
| Storage | Through the live writer | Its queue is on the path of each vote, and its last write defines the last height |
| | **Own segments in a range of sequences that ranks below the live ones** | Shares only the catalog. The scan that recovers a live segment also recovers these |
| What is missing | A marker file | A second source of truth, which must survive each crash in step with the log |
| | **Read one commit per segment** | Needs only that a segment does not mix commits with and without receipts |

The cost of this simplicity is that the blocks which came with the snapshot are fetched and stored again: 0.6 GB in the run below.

## What else had to change

- RPC read the start of its history after a lookup, because only retention moved it. Once it can also fall, a lookup that missed
  could be followed by a start of 1, and give a false `unknown`. The start is now the greater of its values before and after.
- The index passed a block without receipts as complete, although it lacked that block's makers. It now records such heights and the
  missing blocks as one range, which it indexes from the top as the log gains them. Heights that its compaction drops join that
  range first, since removing `retained_blocks` brings them back.
- The roots do not cover bytes after the last receipt, nor an empty topic 0. A client ignores them, but a validator would have stored
  and served them. Both now use one check that rejects them.

## Cost of the first design

Four validators on one shared 32-core machine with emulated latency, 100,000 accounts and 20,000 tx/s. After 150 s one validator lost
its data and restored a snapshot at height 1,024. Six runs of 15 s followed, alternately with `backfill_bytes_per_second = 1` and the
default, each after a restart of that validator. Other work kept the load average between 13 and 24, so the figures are noisy.

| | Off | On |
|---|---|---|
| Confirm p50, ms | 367, 361, 357 | 363, 356, 359 |
| Confirm p99, ms | 505, 499, 486 | 501, 492, 492 |
| Cores of the restored validator | 0.93, 1.00, 0.99 | 1.01, 1.05, 1.04 |
| Of those, the `backfill` thread | 0 | 0.04, 0.06, 0.04 |
| Cores of the peers' `serving-pages` threads together | 0 | 0.04, 0.05, 0.04 |
| Its received MB/s | 5.2, 5.3, 5.3 | 10.5, 12.2, 10.2 |
| Its peak RSS, MiB | 399, 398, 402 | 427, 424, 414 |

The backfill got 5 to 7 MB/s of its limit of 8, and the chain grows by 5.7. It waits for each page before it asks for the next,
so the round trip counts. The last 653 blocks took 114 s, `earliestHeight` was 1 another 0.2 s later, and with its peers stopped the
validator proved a transaction of height 30. The cost on validators that are limited to two cores, and with more than four, was not measured.

## What failed

The first test on real processes restored no snapshot: block sync continues while the manifests are collected, and it finished a short
chain first. A fixed payment height of 480 passed on a busy machine and failed on an idle one. The test now repeats a payment
and the loss of a disk until a backfilled segment has that payment, and at the end every validator must prove every payment.

## Second design: readiness, speed and repair

Replacing four disks in turn, each after `/readyz`, erased 45,000 of 60,001 confirmed transactions: `/readyz` knew nothing of the
backfill or of the vote bounds. Gating it was not enough. The wait was two days per TB, a height that no peer had blocked all lower
ones, a commit above 128 MiB ended the backfill, and damage needed an operator.

| Question | Option | Verdict |
|---|---|---|
| Readiness when no connected peer has a height | Ready | Loses the block if its only holder is rebooting and is wiped next |
| | Ready once a quorum has denied it | The same: the holder can be outside the quorum |
| | Ready once every validator has denied it | One dead or Byzantine validator keeps all others unready for ever |
| | That, or all but `f` after 10 minutes | Built first. It [lost blocks](bug-ready-after-holder-joins.md), and an operator's explicit exclusion replaced it |
| Load balancers | Keep using `/readyz` | A backfilling node serves current requests well, and one lost height would remove every node at once |
| | **`/healthz` keeps the earlier verdict** | A follower without `archive` is nobody's last copy, so its `/readyz` is unchanged too |
| Passing an unavailable range | One request per height | A pruned range has millions |
| | **A denial names the peer's next height** | A peer that then denies that height has failed, or it could force one request per height |
| Finding damage | Only in reads | Nobody reads old blocks until a peer needs the last copy |
| | Before a node is ready | Every restart would read the whole log |
| | **A set of available heights that any failed read updates, and a scrub at 8 MB/s** | It replaces `recover blocks`. A replaced disk needs no scrub, since all of it was just verified |
| Serving a large page | Cache its bytes | 134 MiB for each requester |
| | **Cache its file offsets** | Checksums are verified once, in chunks, and nothing is decoded |
| A false page size | Only a fixed limit | Any Byzantine peer could make the node buffer that much |
| | **Also ask every peer when it is above 32 MiB, and take the smallest** | Costs one part per peer for such a commit. The fixed limit matters only where no honest peer has the height |
| Serving rate | Unlimited at low priority | The uplink and the disk have no priorities, and a Byzantine requester would fill both |
| | **48 MB/s per serving node, with the requester using its fast peers in turn** | |

The fixed limit follows from the first rules version. A 16 MiB body buys at most one free step per 8.8 bytes, so under 2 million
steps with the block's own. A step yields at most 240 bytes: a fill, a trade, a level change and a trader. With the body that is
about 490 MiB, and the limit was 640.

Where no honest peer had a height, any Byzantine peer could make the node buffer all of that, in every pass. Spooling to the disk
would only move the cost, and no certified hash covers the size of the receipts. The header does certify the size of the body, and
through the metadata the rules version. A page above 32 MiB now needs both, and is limited by the same derivation: 32 MiB for the
block's own steps, plus the body, times 32 under version 1. That is at most 48 MiB for a block of version 2.

### Rate

Four validators with 100,000 accounts and 20,000 tx/s offered. One lost its disk three times in a row. The time runs from the
restore to the end of a backfill of 130 to 460 MB, so it includes catching up. Other work kept the 32 cores oversubscribed, which
is the worst case for threads at nice 10; the figures are noisy, and the variants did not run alternately.

| Round trip to the peers | Variant | MB/s | Load average |
|---|---|---|---|
| Loopback | A request after each stored page | 38, 33, 46 | 27 to 32 |
| | **Prefetch during the store** | 53, 16, 25 | 49 to 70 |
| 64 to 148 ms, emulated | A request after each stored page | 8, 12, 15; 22, 15, 13 | 50 to 53; 25 to 46 |
| | **Prefetch during the store** | 12, 25, 19; 12, 20, 24; 23, 25, 33 | 47 to 51; 59 to 73; 41 to 53 |

From the first request on, the last three runs had 29, 41 and 36 MB/s. The worker takes 8 ms of CPU time per MB, so one idle core
bounds the rate at 120 MB/s. An idle machine and the effect on confirm latency were not measured.

A commit of 662,500 fills (129 MiB), written by the released binary, was backfilled by a restored validator, and again after its
segment file was deleted under the running node.

### What failed

The first test of a repair restarted the node afterwards, and the node came up at a lower height. The damage was in the active
segment, which a start scans only up to its first bad record. The writer now seals that segment as soon as a read of it fails.

## Open

- A damaged segment stays on the disk beside its replacement until retention removes it.
