# One signature per AVX2 lane

**Problem.** Without AVX-512 IFMA, signatures took 60% of a validator's CPU time: 17 µs each at 100,000 tx/s and 19.8 at 20,000. The target is 15, and the goal 10.
[Cached keys](transaction-verifier.md#cached-keys-small-jobs-and-forgeries) had gained a tenth. `curve25519-dalek` decompresses each point with scalar code, and spends its four lanes on the coordinates of one addition.

| Option | Result |
|---|---|
| A maintained library | None found: the vector code of `commonware-cryptography-curve25519` 2026.10.0 and `ed25519-simd` 0.1.0 needs IFMA on x86 |
| The origin gossips the x coordinates | Not built: up to a quarter more bytes, and `curve25519-dalek` 5.1.1 builds no point from coordinates |
| Weights of 62 or 94 bits | Not taken: an estimated 13% or 6%, for a weaker bound |
| **Our own field arithmetic, with four independent elements per vector** | `crates/ed25519` |

An earlier entry rejected own field arithmetic. Three things make it acceptable here. It handles no secret. It cannot reject, because a failed batch goes to `ed25519-zebra`. And an arithmetic mistake would have to turn a
randomly weighted sum into the identity; the one easy way, an all-zero point, is excluded. The field is compared with big integers at its limb bounds, the sums and the decompression with `curve25519-dalek`, torsion included,
and the hashes with `sha2`. It passes the ZIP-215 cases, and is part of the differential fuzz target, which has not had a long run with it. `crates/ed25519/tests/differential.rs` has: 60,000 random batches of up to 4,096 signatures, with mixed and small orders, each also with four single flipped bits, and no differing verdict. **It is unaudited.** It replaces the `dalek` verifier, which commit 1eb01b4e has beside it.

In the bucket method each lane has another window of the same term, so lanes never share a bucket.

## Steps

AMD EPYC (Zen 4), shared. The compiler decided more than the algorithm did:

| Four field operations, best of 300 or more runs | ns |
|---|---|
| Product, unrolled: 124 moves, most of them unaligned spills | 54 |
| Product by columns, with operands forced into memory | 36 |
| The same by rows | 29 |
| **Product as a loop over pairs of rows** | 28 |
| Square, one call each | 22 |
| **Repeated squares in one call with an aligned frame** | 16 |

Median µs per signature in `cargo bench -p jonquil-mempool --bench signatures`. The host's speed varies between runs, so compare within a row. On this processor `zebra`, `dalek` and `commonware` all use IFMA.

| Version, job | `zebra` | `dalek` | `commonware` | `avx2` |
|---|---|---|---|---|
| First, 2,048 | 16.1 | 15.3 | 6.4 | 11.1 |
| With the bold rows and a doubling formula, 2,048 | 12.8 | 12.4 | 5.3 | 7.3 |
| 512 | 14.7 | 13.3 | 7.5 | 9.3 |
| 128 | 15.6 | 13.7 | 10.1 | 11.6 |
| 16 | 15.9 | 14.0 | 11.4 | 18.1 |

Updating points in place gained nothing: the `memmove` in the profile was not ours. A batch has a fixed cost of about 150 µs, so fewer than ten signatures go to `zebra`.

## On validators

Four validators with seven cores each on an idle EPYC without IFMA (Zen 3), 160,000 tx/s for 12 s, three alternating runs. The second run before had a contended host.

| | `dalek` | `avx2` |
|---|---|---|
| Cores of the signature threads | 3.13, 3.24, 3.14 | 1.70, 1.73, 1.64 |
| Cores of the process | 5.46, 5.61, 5.35 | 4.05, 4.19, 3.84 |
| p50 / p99, ms | 504 / 967, 631 / 1,122, 494 / 786 | 428 / 610, 436 / 651, 408 / 610 |

At 20,000 tx/s a gossiped signature cost 12.2 µs (one run, 80 ms blocks).

A second step hashes the challenges in four lanes, and reduces each sum of scalars once. It was not measured by itself, and 40 ms slots came with it. A gossiped signature then cost about 8 µs at 220,000 tx/s on that host,
after 9 at 200,000; and 10.7 µs at 20,000 tx/s on the shared Zen 4 (one run). A cache of decompressed keys would save an estimated 5%.
An IFMA variant with four lanes was not built: by instruction counts it would beat `commonware` by little on Zen 4, and lose on Zen 5.
