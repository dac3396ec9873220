# Gossip: relay schedule and recovery

The relay schedule is still in use. [transaction-path.md](transaction-path.md) has replaced the recovery, the lanes and the backups.

## Problem

A frame costs about 100 µs of CPU and bytes cost little. Fixed relays (each validator serves the origins at its own
position in every group) cost 27 frames per validator per tick at 100 validators and 39 at 400: 1,350 and 1,950 per
second, by calculation. A transaction also waits for a second tick at the relay, and one link carries a hot origin.

## Options

Measured on virtual time by `tests/gossip` in `crates/mempool`: 100 validators, four regions, 20,000 tx/s of even
ingress, a 20 ms tick. The runs are deterministic and model neither bandwidth nor CPU. Each row changes one thing.
Cells are frames per validator per second, then p50 / p99 delivery in ms.

| Variant | Synchronized clocks | Skew of up to an hour |
|---|---|---|
| **Chosen:** relays by wall-clock tick, one per source region, 2 ms combine delay, rate limit | 433, 61 / 135 | 1,245, 71 / 149 |
| Each origin chooses its relays at random | 1,246, 70 / 149 | 1,245, 71 / 149 |
| No rate limit at the relay | 433, 61 / 135 | 3,439, 62 / 135 |
| One relay per group and tick | 433, 61 / 135 | 1,244, 70 / 149 |

- Agreeing on the relay saves two thirds of the frames and 14 ms at p99. The batches of one region leave on the same
  tick and arrive together, so the relay need not wait for a tick of its own.
- The rate limit is free with good clocks, and keeps bad clocks below the cost of fixed relays. A skew of 50 ms
  already costs as much as an hour (1,232 frames).
- Four relays cost no more frames than one, because the regions' batches arrive at different times anyway. Four were
  chosen to divide the upload burst: one relay would send 2.4 MB in a tick. That gain is calculated, not measured.

## Recovery

- Receivers learn an origin's epoch and position only from the origin. Relayed numbers decide when a batch is
  delivered, never whether. Dropping "old" numbers would let one forged number silence a stream.
- The hold of 320 ms covers one pull across the longest round trip. With a third of the relays dropping, nothing was
  lost or reordered, p99 was 411 ms in the first 1.5 s, and latency was normal once the relays were suspended.
- Sequence numbers do not expose a relay that replaces a batch's content, so batches form a digest chain. The real
  batch then arrives after its successor: 3,800 of 297,000 deliveries were out of order in that test.
- With 5% loss on every link, pulls included, 34 of 495,000 deliveries were missing and 654 out of order.

## What failed

The first rate limit was one message per 9/8 tick at any group size. In groups of four, every member relays on every
tick, so the limit engaged with perfect clocks: the slowest delivery at 16 validators took 154 ms. Limiting frames
instead of messages made it 138 ms.

Pulls after 25 and 40 ms caused about 60 needless pulls per second and node on real two-core machines, and suspensions
of honest relays. They now follow after 45 and 65 ms, and relays combine for 4 ms instead of 2. A dropped last batch then
took over 800 ms to recover, so the first `Head` moved from 500 to 475 ms. That run lost 30 of 15,000 deliveries at 4
validators and 5% loss: a group of one skipped both member pulls. It now sends them to the origin, and lost none.

## Known limits

A liar can forge numbers that make its group pull, and so get honest relays suspended. If all are suspended, the
origin uses them regardless. Signed batches would prevent this, at one signature check per batch and validator.

## Tests at the default tick

The tests ran only with a 20 ms tick. Running each at the default of 40 ms too, and on small groups, found two faults.

- One origin with 20,000 tx/s sends four batches per tick, through four relays. A receiver inserted a batch before its successor, but left
  its ancestors where they had arrived, so 14% of the deliveries on a healthy network were out of order. It now moves the whole chain.
- Trailing batches are four or eight ticks apart, so in a group of four they all took the relay that had dropped the last batch. Another
  interval would fail for another group size. Sending the last batch itself to all peers costs up to 64 KiB each. Sending the first empty
  one would cost an estimated 80 frames a second per validator at 2,000 tx/s. The origin therefore sends the three empty batches to all peers
  together, after about 500 ms of silence. With every relay dropping, the last batch arrives within 1,300 ms; the earlier design took 800 ms,
  because it pulled at once.
