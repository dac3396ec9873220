# Gossip aligned with proposals

## Problem

On [100 machines](links-on-100-machines.md) a confirmation took 350 / 485 ms (p50 / p99), of which 140 / 259 were the wait for a block: a gossip tick of
40 ms, the link, a relay, and then an unrelated block interval of 80 ms.

## Variants in a model

The model has only the message pattern and fixed costs: 100 validators, the built-in workload's regional shares, 20 s each.

| Interval, ms | Runs of 2 | 3 | 4 | 6 |
|---|---|---|---|---|
| 80, not aligned | 320 / 415 | | | |
| 40, not aligned | | | 307 / 402 | |
| 80 | 307 / 414 | 308 / 416 | 308 / 416 | 309 / 417 |
| 50 | 291 / 387 | 294 / 387 | 295 / 387 | 296 / 387 |
| 40 | 311 / 438 | 291 / 382 | 292 / 380 | 294 / 379 |
| 30 | 316 / 468 | 297 / 417 | 289 / 379 | 290 / 374 |

Alignment loses wherever the runs are too short to regain what a change of region costs. So the run length follows the interval. Below 40 ms little is left to gain.

## Design

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| Which clock | The median of all, from probes that the delays need anyway | The own: a wrong one would propose off the grid, and miss everybody's batches |
| The slot of a height | The median offset of five blocks, each bounded by its arrival | The parent's time: one clock that is 2 s ahead fixes the next 50 block times. A signed slot field: each Byzantine proposer could move the grid |
| Time for signatures | The proposer waits for them | A fixed margin: wrong on every other machine and in every burst |
| Verification elsewhere | At once | After up to 50 ms, as before: most of a block now arrives about 10 ms before its announcement |

## Predictions

Single runs of `predict`: 100 validators, 4 cores, 20,000 tx/s, 6 s, a fee. The first set has `--cost signature=42 --cost signature_batch_exponent=0.885`.

| Change | p50 / p99 | Cores |
|---|---|---|
| Before, 80 ms | 330 / 463 | 0.87 |
| Aligned, 50 ms, margin 3 ms | 309 / 432 | 1.00 |
| 40 ms | 299 / 412 | 1.05 |
| 33 ms instead | 299 / 401 | 1.10 |
| 40 ms, `min_age` 0 instead of 5 ms | 299 / 414 | 1.05 |
| 40 ms, margin 7 ms: commit 2ae995c | 299 / 393 | 1.05 |

A longer margin cost no median. The probable reason is that the proposer needs several milliseconds to read 100 frames.

## Commit 2ae995c on 100 machines

Single runs of 30 s with 0.1% loss, on hosts that withheld 0.4 cores on average. The commit also has the AVX2 verifier, so the first row does not isolate alignment.

| Run | p50 / p99 | Repaired transactions |
|---|---|---|
| 40 ms, 4 cores, of which 0.80 were used | 311 / 432 | 438,000 |
| 2 cores | 322 / 442 | 289,000 |
| 50 ms | 330 / 573 | 596,000 |
| 48 KiB per relay and tick instead of 192 | 319 / 432 | 254,000 |
| Margin 14 ms | 319 / 457 | 226,000 |
| No TCP slow start after idle | 317 / 440 | 273,000 |

40 ms became the default, because two cores hold it. Eight were only predicted. No other row shows a gain above the noise. In the first run, beyond the links' own delays:

| Step, ms | p50 | p90 | p99 |
|---|---|---|---|
| Slot to block time, in the parent's region | 0.3 | 10 | 31 |
| The same after a change of region | 16 | 27 | 35 |
| Block time to first shard: selection, fee check, fsync, relay | 10 | 20 | 38 |
| Reconstruction | 0 | 5 | 22 |
| To the durable prevote | 5 | 13 | 38 |
| Each of two vote relays | 6 | 13 | 22 |
| Quorum to the durable precommit | 4 | 13 | 32 |

The first two rows are modulo 40 ms. Admission took 6 ms with the client's round trip, and notification and verification 3. Two of 610 heights held 36% of the slowest
1%. Each followed a proposer that had stalled for about 100 ms or more.

## Second step

The costs were refitted to those runs: `signature=25`, `signature_batch_exponent=0.82`, `mtu=1500`, `packet=14`, `fsync_delay=3500`, `contention_factor=1.5`.

| Change, cumulative | p50 / p99 | Repaired |
|---|---|---|
| None | 315 / 451 | 233,000 |
| Together: the announcement directly to the next proposer, a wait while batches arrive, `min_age` 0 | 307 / 424 | 382,000 |
| Origins predict the lateness after a change of region | 303 / 412 | 451,000 |
| Margin 3 ms. Not kept | 307 / 416 | 430,000 |
| Runs of 5 instead of 4 | 303 / 404 | 442,000 |

The final code divides the same 7 ms into a margin of 5 and a `min_age` of 2, against the repairs. A run of five gives a Byzantine or silent region one more turn in a row.

## Results

Sixteen validators on emulated links at 20,000 tx/s, on a quiet machine with 32 AMD EPYC cores without IFMA, and data in memory. The commits alternated, with three runs of 12 s.
The later one also has the AVX2 verifier and other work. Everything was confirmed, and no round failed. No control with a large initial window was run.

| Case | bbd55ea, 80 ms | 8e8cddd, 40 ms |
|---|---|---|
| `reference:0.1` | 332 / 483, 322 / 436, 322 / 455 | 276 / 367, 274 / 362, 272 / 367 |
| `reference:site-loss` | 326 / 479, 326 / 449, 322 / 442 | 276 / 373, 274 / 367, 279 / 369 |
| `uneven:1` | 297 / 436, 299 / 430, 297 / 424 | 279 / 416, 279 / 406, 285 / 414 |

**On 100 machines the target of 315 / 420 is not met.** One run of 2 minutes at e0e1b0c gave 362 / 557, on other hosts than before: they withheld 0.68 cores instead of 0.38,
and execution took 1.4 times the CPU time. The step to the durable prevote had a p90 of 53 ms instead of 13. The two steps were never run on the same hosts, so the second one's
gain there is unconfirmed, and a loss is not excluded.

With aligned gossip, `predict` gives 358 / 545 at 40 ms and 365 / 582 at 80 ms on two cores, and 303 / 404 and 311 / 426 on eight.

## Hot ingress

With 85% of 20,000 tx/s at three validators whose region changes every 2 s, `predict` gives 305 / 395 on eight cores. At 50,000 tx/s on the uneven sites it refused load: with seven groups, an origin
sends each transaction 15 times. Single runs of 4 s with 1 Gbit/s, before a route was adopted:

| Change | p50 / p99 |
|---|---|
| None | 610 / refused |
| No backup copies above 768 KiB per tick | 420 / 766 |
| Also 64 KiB per relay instead of 192. Not kept | 406 / 684 |

Such ticks have lost their protection against a dead relay. The smaller relay limit won in most predictions, but not on the machines. An unlimited uplink did not help, so the
limit is probably the origin's CPU time per packet. Letting members of its group share the upload would remove both limits, and is not built.

## What failed

Reporting a root mean square of the time to the prevote, instead of the mean time to the result, should get stalling hosts skipped. A recovered validator then regained its turns too slowly
for the simulator's test, and the overload test failed too. It was dropped without a measurement.

## Costs

Each height takes six fsyncs, so an idle chain doubles the interval up to 80 ms; its disk writes were not measured. [Block and book streams](interval-cost.md) cost twice as much at 40 ms; that was not measured again.

## Not built

- Votes with the vectorized verifier would save an estimated 1 ms per step, but put unaudited code under the certificates.
- A relay could state the subject of its votes once, which halves their bytes.
- A vote waits for the fsync of the newest commit, although safety needs only that of one window below.
