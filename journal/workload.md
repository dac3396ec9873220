# The load driver and the checker

All figures are from a shared 32-core machine with a load average of 30 to 100, against 4 validators and 2 million
accounts. They show directions, not precise gains.

## Workload that does not depend on outcomes

Several machines must generate one stream without talking to each other, so the generator cannot know whether an order
filled or a transaction was lost. Yet the books must stay bounded and most transactions must succeed.

- Fresh order IDs for each replacement were rejected on paper: one lost replacement fails every later one, and leaves an
  order on the book for ever.
- Each quote therefore alternates between two IDs, and is cancelled and placed again after 50 updates.
- The first version placed the ID that it had just cancelled. With 1% of the transactions dropped, 4.4% failed. A
  replacement lost just before the cancel left both IDs open, and every later replacement was a duplicate. Placing the
  other ID leaves exactly one order from any state, and passes the same test's limit of 4%.
- Resting buys and sells stay on their own sides of a fixed price, so a post-only order never crosses. The price does not
  move, which is unrealistic but costs the exchange the same work.

At 20,000 tx/s for 20 s, 1,413 of 400,000 transactions failed, all with `OrderNotFound`.

## CPU and send lag

The first version used 2.4 cores at 20,000 tx/s: signing 0.9, and 8 client threads 1.2, of which 0.5 was in the kernel.
Signing costs about 40 µs per transaction here, key derivation included. Confined to two cores, the send lag p99 was
13-24 ms; the likely cause is that signing a burst occupies both.

Three changes were measured only together: a 1 ms dispatch tick instead of 0.5 ms, one client thread per 15,000 tx/s,
and niceness 5 for the signing threads. Alternating runs of 8 s on two cores that other processes also used:

| Version | Cores | Send lag p50 (ms) | Send lag p99 (ms) |
|---|---|---|---|
| Before | 1.54, 1.51, 1.74 | 0.5, 0.5, 0.4 | 22.9, 13.1, 23.7 |
| After | 1.40, 1.71, 1.68 | 0.8, 0.8, 0.7 | 9.4, 11.6, 9.8 |

The core counts include one second of signing ahead in a 6 s sample. On all 32 cores, one run of the new version used
1.69 cores.

Niceness has a cost. At 150,000 tx/s and a load average of 100, the signing threads got 1.9 cores with it and 3.5
without, and the send lag reached 12 s and 7.4 s. So it applies only on small machines. That rate needs about
6 cores for signing and has not been sustained; four validators on that machine did not sustain it either.

## 100,000 tx/s from one region

A sharded trace got one client thread whatever its rate, and one endpoint never got more than one. Reading a trace twice to learn its
rates would delay the start, and a fixed number of connections would cost every node more packets, so both counts now follow the observed rate.

A trace of 10 s went with `--shard 0/4` to one of four validators on the same machine, whose load average was 18 to 61. The validators refused
up to 90%. From the third row on the driver ran at nice -15 on 8 or 16 cores, where a sleep of 1 ms had a p99 of 5.8 ms in one such run.
The rows did not alternate, except the last two, so small differences mean nothing.

| Step | Send lag p99, ms | With the chain stalled for 5 s |
|---|---|---|
| Before | 41,000 | |
| Threads by observed rate; one task for all submissions of a thread | 286 | |
| The library's new router | 127 | 120 |
| Requests start ahead of the library's tasks; signing yields on up to 8 cores | 48 | 63 |
| A thread per 7,500 requests a second instead of 15,000 | 83, 71, 29, 44, 16, 22, 92 | 92, 115 |
| `MIMALLOC_PURGE_DELAY=-1`, which `scripts/benchmark-host` sets | 33, 13, 13, 17 | |

The built-in workload with all flow through that endpoint had 12 ms. The driver used 5 to 7 cores. **The goal of 10 ms is not shown,** and no run was
on an idle machine. The allocator's purging was suspected because page zeroing was the second entry in the profile of the long busy periods. In a
stall, single seconds have 100 to 200 ms, probably while the library moves or refuses a thread's whole backlog in one call.

## The same on an idle machine

The lag above came from the other processes on that machine, not from the driver, which needed no change. It had 8 cores of an idle
AMD EPYC, and sent 100,000 tx/s of the built-in workload to one validator (`scripts/benchmark-pinned --rate 100000 --hot-ingress-share 1`).

| Condition | Send lag p99 of each run, ms |
|---|---|
| The validator refuses 29-41% | 5, 5, 6, 7, 6, 6 |
| The chain stalls for 6 s of 12 | 5, 9, 6 |

It used 4.4 cores: 24 µs per transaction in the client threads, 14 in signing and 3 in dispatch. Single seconds after the warm-up reached
13 ms, and the first second of one run 166 ms.

## Stage trace

The slowest 1% of a run is known only after the merge, so each part stores samples rather than histograms; sums by latency bucket
would allow no new question later. Only the first part polled the nodes. Storing their timelines for a join at the merge would
add 150,000 records to a report of 2 minutes, so the other parts now poll too, every 5 s.

## Histograms

The driver keeps three histograms per region and second, and reports must merge exactly. A dense HDR histogram with three
digits over this range has about 150 KB of counters (computed, not measured), so 20 minutes would take about 2 GB. A
sorted map of durations rounded up to three digits holds only the buckets in use, serializes as it is, and can count
infinite samples. The report of a 20 s run at 20,000 tx/s is 1.2 MB.

## Checker

- The nodes' certificates share most signatures, so the checker verifies each distinct vote of a height once. The same set
  shows equivocation across certificates.
- Stale reads are derived from recorded start and end times, not from the minimum height that the client says it sent.
  Otherwise the check would only repeat the client's own.
- A confirmation one height above every chain is unchecked, not lost: a certificate proves only that a quorum has stored
  the commit of the previous height.

400,000 transactions in 258 blocks took 1.1 s over RPC. From four homes, 700,000 in 907 blocks took 6.9 s with the replay.
