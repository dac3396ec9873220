# Catching up from distant peers

## Problem

At 145 ms and 0.1% loss, CUBIC carries about 0.4 MB/s per connection by Mathis's formula, and the chain grows by 5 MB/s. The downloader took every slow answer for a full
own link and shrank one window for all peers, and it never had more than 27 blocks or 16 chunks in flight.

## Changes

`crates/engine/tests/sync/distant_peers.rs` models 75 peers at 145 ms on virtual time. A block occupies its connection for 0.4 to 1.6 s and a chunk for 1 to 4 s, so the
roofline is 6 times the chain's rate, and 33 s for 1,000 chunks. Each row adds to those above it. The old code was not run on this model.

| Change | Blocks, as a multiple of the chain's rate | Chunks |
|---|---|---|
| Prefetch up to 128 MiB of blocks, and 64 chunks. A slow answer that a prompt one has overtaken shrinks the window by one | 1.9 | 187 transfers in 100 s |
| Chunks have their own shortest response time, and a longer timeout while others arrive | 1.9 | 463 |
| A peer's latency is at least its longest open wait. An overtaken answer within twice the target does not shrink the window | 2.7 | 1,000 in 98 s |
| A timeout resets the window only if no answer arrives at all | 3.5, and 3.1 with two silent peers | 1,000 in 102 s |

Before the last change, the window overshot to 250 requests, one timeout reset it to two, and it needed 10 s to recover. A restore still takes about 30 s to open its window,
because a few slow first chunks look like a full link. The test therefore asks for 20 times one connection's rate, and not the 25 that was first intended.

The feed selects BBR, because a follower has too few upstreams for this remedy. A validator's backfill assumed 100 ms for any peer that it had not asked, and so
tried each distant one; it now prefers its own group. It still fetches one page at a time.
