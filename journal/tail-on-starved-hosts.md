# The latency tail on CPU-starved hosts

## Problem

On [100 slow machines](aligned-blocks-on-100-machines.md), e0e1b0c had a higher p99 than 2ae995c in both alternating pairs. The suspects were the `min_age` of 2 instead of 5 ms,
the larger signature jobs, and the wait for a slot's batches.

## Method

All figures are simulated, and are the confirmation p50 / p99 in ms:

```sh
jonquil-chaos predict --cores 4 --rate 20000 --duration 8s --accounts 100000 --fee 1 --block-interval 40ms \
  --cost signature=25 --cost signature_batch_exponent=0.82 --cost mtu=1500 --cost packet=14 \
  --cost fsync_delay=3500 --cost contention_factor=1.5 --seed 1
```

*Contended* has `contention_factor=3`: each host has a third of its speed in a fifth of its seconds. *Slow* adds `--slow 10 --slow-speed 0.25`.
The runs are short, so they include the time until slow validators are skipped, and one failed round sets the p99.

## The regression reproduces

| Hosts | Seed | 2ae995c | Failed rounds | 227e109 | Failed rounds |
|---|---|---|---|---|---|
| Contended | 1 | 346 / 516 | 0 | 373 / 1,155 | 1 |
| Contended | 2 | 389 / 1,008 | 1 | 404 / 1,114 | 1 |
| Contended | 3 | 334 / 479 | 0 | 348 / 971 | 1 |
| Slow | 1 | 330 / 856 | 1 | 352 / 1,081 | 2 |
| Slow | 2 | 344 / 717 | 0 | 373 / 1,335 | 1 |
| Slow | 3 | 322 / 453 | 0 | 338 / 868 | 1 |

The later commit is worse in all six pairs, and repairs 1.4 to 1.9 times as many transactions. With seed 0 it failed no round, and gave 348 / 569 and 322 / 594.

**The cause is not isolated,** and [the suspect of this paragraph](#the-silence-timeout-is-not-the-cause) was later cleared at 20 validators. Each run of the table with a failed round has a p99 above 850 ms, and each other one below 720. So the first suspect is now 704abb6, which
[ends the wait for a proposer after a measured silence](failure-detection.md), and may treat a starved proposer as a failed one. The next experiment is these six runs without that timeout.

## Options tried

No default changed.

| Option on 227e109 | Result | Default, same seeds |
|---|---|---|
| `min_age` 5 ms, contended, seed 0 | 344 / 717; 377,000 repaired | 348 / 569; 506,000 |
| `min_age` 12 ms, contended, seed 0 | 348 / 582; 243,000 repaired | The same |
| `min_age` 12 ms, normal hosts, seed 0 | 311 / 416; 178,000 repaired | 303 / 414; 623,000 |
| `vote_relay_count` 3, contended, seeds 0 to 3: p99 | 545, 676, 807, 1,147 | 569, 1,155, 1,114, 971 |

The signature jobs and the wait for batches were not tested separately.

`--loss-per-mille 1` gave 434 / 688, far above real machines. That option models TCP's congestion window, and validators use datagrams between regions, so the runs above have no loss.

## The silence timeout is not the cause

A temporary trace recorded which timeout expired, in 36 runs of `predict` with 20 validators at 3,000 tx/s: four hosts at a speed of 0.2 or 0.1, or `contention_factor=6`.
All 86 rounds in which more than `f` validators timed out ended by the propose timeout, and none by the silence timeout. The runs with 100 validators above were not repeated.

In the two failures of `slow_validators_fail_no_round`, the proposer's heartbeats kept arriving. It had received its parent 400 to 500 ms late, and proposed at once.
Where on that host the parent waited was not traced.

No timeout separates such a proposer from a Byzantine one that is late on purpose, and for any timeout there is a slower host, so the test stays an expected failure. A validator that gives up its turns when it falls behind was
not built: the election needs about 20 heights to skip it. A failed proposer now [gets no second turn](bug-frozen-proposer-keeps-turns.md).
