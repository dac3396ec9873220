# A transaction path without feedback loops

## Problem

100 two-core validators held 25,000 tx/s, and broke down above that instead of levelling off. At a steady 40,000 they refused 13%,
and the accepted transactions had a p99 of 6 s. Even at 20,000, two runs of 120 s repaired 1.0 and 2.4 million transactions although
no gossip was lost. Each mechanism read slowness as failure, and answered with more work:

| Loop | Replacement |
|---|---|
| Gossip that waited for its signature check counted as missing, so nodes fetched bytes that they held | Reconstruction searches the unverified gossip |
| The throttle aimed at 95% verifier load, inside that loop, and reacted only to a backlog | Credit bounds the uncommitted work, and commits return it |
| Load added relays per tick, and lateness started backup copies, which added more | One relay per group and tick. A batch is pulled only after 400 ms |
| Every validator forwarded a shard of every announcement to its group | Two relays per group forward a small announcement whole |
| Budgets counted transactions, though a batch of orders costs up to 100 times more | Budgets count work |

Lazy verification needs attribution, because one forged signature makes its whole batch be verified singly. Origins therefore sign
their batches. A hash chain replaced the sequence numbers, so a forged batch has another digest and displaces nothing.

## Results

The [predictor](prediction.md), with 100 two-core validators and blocks of 135 ms:

| Offered tx/s | Path | p50 / p99, ms | On the cluster |
|---|---|---|---|
| 25,000 | Before | 440 / 621 | 442 / 688 |
| 30,000 | Before | 863 / 1,890 | 779 / 1,650 |
| 40,000 | Before | Collapse | 13% refused, p99 6 s |
| 40,000 | After | 858 / 2,470, all confirmed | |

In the last row the commit gap had a p99 of 800 ms, and a validator used 1.42 cores and sent 1,332 frames a second, of which 780 were
gossip forwards. So the collapse was gone, but the latency was not yet acceptable. The changes were not measured one by one.

**Cost.** Lost gossip is recovered later. While a third of the relays drop batches and are not yet suspended, the p99 from publication
to delivery rose from 439 to 915 ms on virtual time, and 20% of the deliveries were out of order, where none had been. Block repair
does not wait for those pulls, and selection sorts a signer's pending transactions by `valid_from`.

## Tried and dropped

| Attempt | Result |
|---|---|
| One more hop, which distributes a batch to the groups of a region | Cut the frames at 400 validators from about 693 to 322 a second, but lost 8,774 deliveries with a third of the validators dropping |
| Delivering batches without the 60 ms hold | Skewed clocks reordered them |
| Suspending a relay only after three misses | Too slow, since each miss now takes 400 ms to show |

## Faults of the first version

Each has a test now.

| Fault | Fix |
|---|---|
| Gossip that committed or expired before its signature check stayed in memory forever | The filter that skips it also releases it |
| A flooding origin could delay another's transaction by sending a copy first | The transaction waits in both queues |
| A relay that replayed old batches opened gap after gap, and each extended the hold of the newer batches | The hold counts from each batch's arrival |
| Replays counted toward their origin's rate limit | Only transactions that need a check count |
| One signature was sampled per message, so a relay could hide a forged batch among a thousand of its own | The sample is by bytes |
| A member's earlier copy of a batch stopped the relay from forwarding it | A relay remembers what it has forwarded, not what it has received |
| Signature jobs that finished out of order reordered an origin's transactions | Results enter the pool in the order of the jobs |
| A commit returned no credit if a selection or a fee check had finished its removals | Credit follows the pool's height |
| Refused submissions raised an origin's share, and expired ones got signature checks without credit | Demand counts publications; a known result needs no check |
| One account could fill the queue, which then refused every call | A full queue drops what it would serve last |
| A repair request could overtake a relayed announcement, so a fragment crossed regions twice | The best-ranked member is asked again |

[cluster-tuning.md](cluster-tuning.md) has the runs on 100 machines, and [the benchmarks](../docs/benchmarks.md#throughput) the goodput by offered load.
