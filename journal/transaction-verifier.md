# The library for transaction signatures

**Problem.** Every validator verifies every transaction. With `ed25519-zebra` that was 0.41 to 0.45 of a core at
20,000 tx/s on two-core virtual machines, the largest cost of the process. Point decompression alone, which its
AVX-512 backend does not vectorize, was the top entry of the profile.

**Rule.** `commonware-cryptography-curve25519` is faster, but unaudited and marked alpha. It becomes the default only if
a target needs it and a differential fuzz run finds no disagreement.

| 100 validators, same machines, 25 s each | Confirm p50 / p99, ms | Cores per validator | Repaired transactions |
|---|---|---|---|
| `zebra` | 535 / 1,110 | 0.80 | 1,290,916 |
| `commonware` | 443 / 624 | 0.67 | 46,739 |

With `zebra` a burst waits in the verification queue, and the block that includes it is repaired instead of rebuilt.

The fuzz target compared the two on 74,433 inputs, singly and in batches of up to 300, with small-order, mixed-order and
non-canonical cases: no disagreement. It ran only the AVX-512 IFMA backend. `crates/types/tests/signatures` gives each library the ZIP-215 cases
directly, and passes on that backend too, so the default stays. A disagreement would make `zebra` the default.

**Decision.** `commonware` is the default for transactions. Votes, proposals and certificates stay on `zebra`, and a
failed batch is verified again singly by `zebra`, so only it ever rejects a signature. The cost is about 75 more
dependencies to build.

I expected 5 µs per signature and got about 14 on these machines, whose hosts are shared. Batches average 93 signatures.
A thread waits 4 ms after a small batch so that they are not smaller; that change was not measured by itself.

## Batch size and processor

Microseconds per signature with `commonware` and AVX-512 IFMA, on a busy machine. The medians are of 100 batches.

| Batch | 32 | 96 | 192 | 256 | 512 | 1,024 |
|---|---|---|---|---|---|---|
| Best | 5.9 | 5.4 | 5.7 | 5.1 | 4.5 | 3.9 |
| Median, back to back | 8.7 | 9.6 | 9.4 | 8.8 | 7.6 | 7.2 |
| Median, after a 4 ms sleep | 15.6 | 13.9 | 10.1 | 9.5 | 8.1 | 6.9 |

So the 14 µs above come from small batches after a sleep, on a shared host. A longer timer would save about 0.07 cores at
20,000 tx/s and add latency on two hops, so it stays. The limit of a batch went from 256 to 1,024.

On a processor without AVX-512 IFMA (AMD family 25), `commonware` is the slower library, so the default is now `auto`.
Confirmed thousands per second of 150,000 offered, with `scripts/benchmark-pinned --cores 4` on an otherwise idle 32-core
machine of that kind, in alternating runs of about 20 s. Each pair of commits also differs in changes that do not verify.

| Change | Before | After |
|---|---|---|
| Batches of up to 1,024 | 63, 54, 62 | 57, 68, 65: within the noise, at about 26-28 µs per signature instead of 33 |
| `auto`, which selects `zebra` | 67, 70, 67 | 96, 106, 93 |

Verification took 1.8-2.0 cores in the last cell, execution 0.3 and the engine 0.25. Such a processor cannot reach 150,000.

## Jobs in a burst

At 40,000 tx/s with a threefold burst, a signature cost 6.5 µs in jobs of about 540, because a job started as soon as 512 waited.
`cargo bench -p jonquil-mempool --bench signatures`, with AVX-512 IFMA on an overloaded machine, in microseconds per transaction:

| Job | 128 | 256 | 512 | 1,024 | 2,048 | 4,096 |
|---|---|---|---|---|---|---|
| Best | 6.1 | 6.1 | 5.0 | 3.9 | 3.7 | 4.4 |
| Median | 7.4 | 7.5 | 6.1 | 5.2 | 3.9 | 5.1 |
| Median of a second run, under a profiler | 9.2 | 9.1 | 8.7 | 7.6 | 7.3 | 6.8 |

On an idle machine without IFMA, `zebra` took 18.2, 16.7 and 15.8 µs in jobs of 512, 1,024 and 2,048. The build before these
changes took 17.4, 16.1 and 15.3 (medians of three runs). I did not find the cause of those 3-4%: its calls are the same.

Both libraries already merge the terms of a repeated signer, which is part of why size pays. A job now starts with 2,048, with
1,024 after 12 ms or with 512 after 20 ms. The delays are estimates of how soon a block can follow its gossip: what is unverified
by then delays the prevote. Their effect on latency was not measured by itself.

The library now borrows each message instead of getting a copy. The library is nearly all of the profile, so
the gain is below the noise.

**Votes** cost 30 µs each, mostly in point decompression. `ed25519-zebra` takes only encoded keys in a batch, so the validators'
keys cannot be decompressed in advance without writing the batch equation here. They were left alone.

## Cached keys, small jobs and forgeries

Without IFMA, signatures take half of a validator's CPU time. A prototype on the AVX2 backend of `curve25519-dalek` had the signers of the built-in workload. Median µs per signature, alternating on a shared
machine on which one point decompression took 6.7 µs:

| Job | 32 | 128 | 256 | 512 | 2,048 |
|---|---|---|---|---|---|
| `ed25519-zebra` | 32.2 | 28.3 | 26.0 | 23.3 | 21.3 |
| The batch equation written here | 32.0 | 27.1 | 25.6 | 22.4 | 20.3 |
| With 4,096 cached keys: **chosen** | 29.0 | 25.0 | 22.9 | 20.6 | 19.6 |
| With 65,536 | 28.5 | 25.1 | 23.6 | 20.5 | 20.1 |
| With those and the SHA-512 of `ring` | 28.7 | 25.5 | 23.2 | 20.8 | 21.1 |

The cache gains 8 to 12%, where the target needs 35%. What remains is the decompression of each `R`, which is always new, and the multiscalar multiplication. An origin could send the x coordinate of `R`
along, but the library builds no point from coordinates. `ed25519-simd` also needs IFMA. A vectorized square root would mean our own field arithmetic, which I rejected. Jobs of 512 instead of 128 gain another 18%, and come
with gossip that is cut once per block.

`dalek` is now the default without IFMA. `zebra` stays for operators who want audited code, for votes, and as the only verifier that rejects.

With IFMA, in one run of `cargo bench -p jonquil-mempool --bench signatures` on the shared machine:

| Job | 1 | 3 | 4 | 8 | 16 | 1,024 | With 1 forged | With 1 in each chunk |
|---|---|---|---|---|---|---|---|---|
| `dalek` | 28 | 23 | 19 | 19 | 17 | 14.5 | 33 | 67 |
| `commonware` | 27, singly | 51 | 37 | 22 | 15 | 7.1 | 24 | 67 |

A `commonware` batch has a fixed cost of about 150 µs, so `auto` uses `dalek` below 12 signatures, and one or two are verified singly. A failed batch is verified again in chunks of 64. One forgery
therefore triples the cost of its job. Before, it caused the single verification of the whole job, like the last column, which now also pays for one pass over the chunks.
