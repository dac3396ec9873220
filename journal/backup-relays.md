# A second relay for each gossip batch

## Problem

A block depends on about 600 gossip messages between regions, and each had one path. One lost packet delayed a batch for a whole group by round trips. The group then
pulled it, and the origin suspended an honest relay. Votes and announcements already have two relays per group, which both forward at once, so they are unchanged.

## Options

| Option | Result |
|---|---|
| Both relays forward | Not built: it doubles every validator's upload |
| **The backup forwards what the primary has not delivered after 13 ms** | Chosen. The primary combines for 5 ms, and serves its backup right after the upcoming proposers |
| The backup sends its own messages, beside the relay's queue | 1,908 frames/s with 100 skewed clocks and a tick of 20 ms. In the same queue and rate limit, 1,246 |
| The backup may use the relay's whole burst | 692 frames/s with 50 ms of skew, above the 675 of fixed relays. With half of it, 629 |
| The wait follows the 95th percentile of the primary's lag | With 20 ms inside each group, 13% of the batches were forwarded twice; with a margin of 2 ms, 0% |
| A credit for copies that prove redundant | Kept. With 150 ms inside each group it limits them to 24% |
| The origin demotes a primary that its backup reports | Not built. It would save 8 ms, and origins that disagree about the roles double the frames |

Those frame counts exclude the second copies: one more frame per batch and group.

## Figures

Gossip alone, 100 validators on virtual time (`cargo test -p jonquil-gossip backups -- --nocapture`). A healthy network delivers within 160 ms.

| Fault | One relay | Two relays |
|---|---|---|
| 2% of the frames between regions are three round trips late | p99 662 ms, 74 honest relays suspended | p99 157 ms, 1 |
| A dead relay in three regions, with 16 to 400 validators, or regions of 1 to 30 | Not run | All within 168 ms, no pull |

`jonquil-chaos measure --validators 100 --seconds 8 --warm-up-seconds 2 --rate 1000 --memo-bytes 1000`, one seed, p50 / p99 in ms. It models TCP.

| Option | One relay | Two relays |
|---|---|---|
| None | 297 / 406; 17 Mbit/s, 475 frames/s | 297 / 405; 18 Mbit/s, 507 frames/s |
| `--loss-per-mille 5` | 416 / 678; 2,402 transactions repaired | 304 / 420; 31 |
| `--behavior dropping-relay --honest-endpoints` | 395 / 687; 34,637 pulls, 5 honest and 12 faulty proposers skipped | 381 / 583; 10,643, 0 and 2 |

Real TCP with CUBIC, before datagrams: `jonquil-chaos localnet --links TOPOLOGY --jitter 3ms --validators 16 --accounts 100000 --fee 1 --rate 20000 --duration 12s --warm-up 3s`,
alternately on 32 idle cores.

| Links | One relay | Two relays |
|---|---|---|
| `reference` | 360 / 610, 332 / 457, 330 / 469 | 340 / 485, 330 / 471, 332 / 477 |
| Cores per validator there | 1.12, 1.01, 0.98 | 1.09, 1.00, 1.02 |
| Packets there | 1.05 million | 1.27 million |
| `uneven`, 0.1% loss | 389 / 918, 381 / 901, 340 / 660 | 352 / 717, 377 / 1,327, 342 / 741 |
| Failed rounds there | 2, 3, 1 | 1, 6, 3 |

**With 16 validators and CUBIC there is no clear gain.** A group then has one to five members, so the second copy doubles the load of the few connections between regions,
which probably costs what the masking gains. The packets rise by 21% there; with 100 validators the copies add 4% to the gossip.

## Limits

A group of one has no second path. A Byzantine primary can deliver to its backup alone; pulls and the suspension then apply as before.
