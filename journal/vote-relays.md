# Vote relays, and what a frame costs

All runs: two-core virtual machines, one validator each, 20,000 tx/s, single runs of 22 to 30 s. Latencies are
confirm p50 / p99 in ms. The machines' network is tunnelled, and the tunnel runs on the same two cores.

## Problem

16 validators gave 410 / 594, so I expected about the same from 100. They gave 578 / 927. The validator process
used 0.8 cores and the tunnel another 0.85, so the machines were saturated. Each validator sent 2,350 frames a
second, 1,000 of them votes. Late gossip then caused 66 pulls a second per node, and repairs, which are more frames.

## Steps

| Change | Frames per validator and second | Latency |
|---|---|---|
| Start | 2,350 | 578 / 927 |
| Clocks aligned to 1 ms instead of 25 ms, so that origins reach a relay together | 1,976 | 508 / 763 |
| Vote relays, a third of the transport heartbeats, longer gossip combine and pull delays | 1,149 | 443 / 624 |
| The same with `vote_relay_count = 0` | 2,189 | 537 / 844 |

The last two rows ran on the same machines with clocks 15 ms apart, and isolate the relays. The two smaller changes
were not measured by themselves.

## Options

- **Relays send only the certificate.** One frame per step, but votes also show who is alive, who holds the block and
  who was late, and they feed the start-up handshake. Each would need its own replacement. Not built.
- **Relays forward every vote, in batches.** Chosen. The receiver handles them like any votes. A relay sends at once
  when it has a quorum, so the critical path gains one hop inside the region and loses a 99-frame broadcast.
- **BLS aggregation** shrinks bytes, which are not the cost. Not built.

Only votes for a block in round 0 are relayed: anything else follows a fault, when frames matter less than speed.

## 400 validators

| Configuration | Frames | Latency |
|---|---|---|
| Default | 1,731 | 797 / 1,880 |
| `tick = 50ms` | 1,042 | 563 / 870 |
| Also `vote_relay_count = 1`, `peer_timeout = 12s`, `min_age = 20ms` | 657 | 561 / 772 |

An origin sends each batch to 16 groups, so the tick dominates. What remains is the relay itself: it receives 400
frames and verifies 400 signatures per step. From the proposal to the commit takes 291 ms, against 223 ms at 100
validators. A second level, in which a group's votes are combined before they cross regions, would cut that. Not tried.

## Wrong guesses

- A longer allocator purge delay seemed to gain 70 ms at p99 in one run. Repeated, it gave 429 / 615 against 431 / 619.
- I expected a gain from a 10 ms gossip tick. It lost: 415 / 612 against 410 / 594 at 16 validators.
- A 150 ms block interval gave 443 / 640 at 100 validators, no better than 200 ms: the mean gap stayed at 164 ms.
- A minimum age of 5 ms instead of 20 ms did gain, 410 / 594 against 429 / 615, with few more repairs.

## Block interval

With the later CPU savings, on the same 100 machines, 170 ms gave 412 / 566 and 200 ms gave 423 / 597. Shorter intervals
were compared later; cells are confirm p50 / p99, then the gap p99, and each column is one set of machines.

| Interval | 30 s | 42 s | 120 s |
|---|---|---|---|
| 170 ms | 416 / 584, 241 | 413 / 575, 225 | 419 / 631, 261; 427 / 711, 300 |
| 150 ms | 427 / 625, 227 | 417 / 571, 197 | |
| 135 ms | 417 / 579, 198 | 410 / 561, 190 | 425 / 627, 224; 422 / 607, 222; 420 / 600, 208 |
| 170 ms, 10 ms tick | | 475 / 774, 272 | |

Below about 158 ms the network sets the pace. 135 ms gives the same latency as 170 within the noise, and a lower gap p99 in
every column, so it is the default. A 10 ms tick doubles the frames, and stays off.

Slow and lossy links are in [constrained-links.md](constrained-links.md). Caps of 80 Mbit/s on 30 validators or on one
region were tried before that work; those runs did not end in time and left no complete report.

## More relays after a fallback

With 33 of 100 validators withholding votes, both relays of some group lie in 38% of the steps, and the step then waits
250 ms for the direct votes. A fallback now adds two relays per group for 256 heights, up to six. `jonquil-chaos measure`,
100 validators, 60 s, one seed, submit-to-commit p50 / p99 in ms:

| Behaviour | Two relays | Up to six |
|---|---|---|
| `split-brain` | 1,083 / 2,084 | 892 / 1,779 |
| `hidden-commit` | 569 / 988 | 569 / 796 |
| `dropping-relay` | 491 / 844 | 473 / 809 |
| `mixed` | 517 / 1,573 | 484 / 1,731 |

`mixed` draws other lies when the timing changes, so its p99 is not comparable. What remains of `split-brain` is each
liar's first turn, a gap of about 830 ms, before the complaints remove it.
