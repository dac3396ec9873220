# Baseline

`1f9fa78` is the first commit that does the main job from start to finish. Later versions are measured against it. It has
direct votes, `ed25519-zebra` for transactions, a 200 ms interval, a 20 ms minimum age and no limit on the block size.

2 million accounts, 20,000 tx/s, four regions. Times are ms.

| Setting | Confirmed | Confirm p50 | Confirm p99 | Gap p99 | Cores per validator | Peak RSS |
|---|---|---|---|---|---|---|
| 16 validators on an idle 32-core machine, 60 s, three runs | 100% | 414, 407, 405 | 610, 574, 565 | 260, 258, 258 | 1.04, 0.99, 0.96 | 499 MB |
| The same on a busy 32-core machine, one run | 100% | 429 | 678 | 262 | 0.93 | 506 MB |
| 100 two-core machines, 25 s | 60% | | | 9,930 | 0.91 | 1.2 GB |

A build from a few minutes before that commit gave 471 / 714 and 449 / 646 on 16 two-core machines.

`50d74a3`, run alternately with it on the idle machine, gave a p99 of 604, 588 and 586 with 1.17, 1.12 and 1.14 cores: no
gain there, and more CPU. On the busy machine, once quiet, it gave 504 with 0.68 cores. I did not record the first machine's
processor features. The faster verifier is slower than `ed25519-zebra` without AVX-512 IFMA, which would fit.
