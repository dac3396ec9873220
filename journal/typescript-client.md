# A verifying client in TypeScript

## Problem

JavaScript had one Node.js script that signed transfers and trusted its node. A payment app or a browser needs the promises of the Rust client, at 2,000 tx/s, and a
certificate of 67 signatures within 100 ms. All figures below are from Node.js 20 on a shared AMD EPYC, with the nodes' data in memory.

## A second verifier, not WebAssembly

The toolchain had no `wasm32` target, so sharing `verification::Verifier` was not tried. It would have removed `src/verification` and `src/formats`, but not the
transport, sessions or streams. The cost of a second implementation is that each change of format is made twice; `vectors/` and the tests on real nodes fail until it is.
That worked once already: `changes.json` has six malformed changes, for which the first version had no check because a quorum had signed them.
The whole package is 128 KB minified, and 45 KB with gzip.

## Signatures

| µs each | Sign | Verify | 67 signatures |
|---|---|---|---|
| `@noble/curves` 2.5 | 1,369 | 3,490 | 234 ms |
| WebCrypto, wall time with 500 concurrent calls | 24 | 36 | 2.4 ms |

JavaScript alone misses both targets. WebCrypto alone does not implement ZIP-215: one Byzantine validator could sign with a mixed-order `R`, which the chain accepts, and
make every certificate with its vote unverifiable. A signature that passes the equation without the cofactor also passes that with it. So WebCrypto runs first, and
`@noble/curves` decides only what it rejects, stopping at the first invalid signature. A forged certificate then costs one slow check. 33 Byzantine signers can cost about 115 ms (computed).

Decompressing a recipient to test for small order took 143 µs, so its y coordinate is compared with those of the eight torsion points.

## Encoding

| Library | A `u64` of 2^64 + 5; of -1 | Trailing bytes |
|---|---|---|
| `borsh` 2.0 | Encodes 5; encodes 2^64 - 1 | Accepted |
| `@zorsh/zorsh` 0.5 | Rejected; not tried | Accepted |
| `micro-packed` 0.12 (chosen) | Both rejected | Rejected |

With the first, a negative amount would be signed as the largest. `micro-packed` is no Borsh library, but Borsh is a few of its combinators, and it also expresses the
parts that are not Borsh: prefixes without a tag, flags, and trimmed integers.

## Submission

Each session has one queue, and each version 1 transaction its own. A queue sends in order to one endpoint. After an error or a timeout it sends everything unresolved to
the next; `RateLimited` and `PredecessorMissing` only pause it, and the timeout covers a node that never stops saying so. This resends more than the Rust router, which
first tests the oldest transaction, and it has no standby connection or comparison of nodes. A paused node therefore costs the 1 s resend timeout.

Sessions are explicit objects of one client. That removes the process-wide registry, and the choice between versions 1 and 2 by whether a client exists.
The package signs skips but no cancels of its own. A refused cancel is resent while an earlier transaction is unresolved, and one that is not confirmed is the caller's to repeat.

`expired` has one source: a scan of verified ID lists from the start of the window. It ends at a block after the window, or at the ID of a confirmed successor. Finding that ID in
the scan, instead of using the time of its confirmation, means that a later change proof needs only one response: the scan restarts.

Retired blocks need a block proof. Linking those from before the accumulator by parent IDs takes over 400 lines in Rust, so this client refuses them instead.

## Authorization from a browser

A page cannot set the headers of a WebSocket. HTTP calls could, but have no streams. The browser build sends the value in the query, and the proxy accepts it there
and removes it. An access log would record it; the shipped configuration has none.

## Result

| | p50 / p99 in ms | CPU time |
|---|---|---|
| 2,000 tx/s | 88 / 135 | 419 µs each |
| 5,000 tx/s | 109 / 208 | 283 µs each |
| Certificate of 67 signatures, with decoding; the first takes 14 | 3.8 / 13.1 | |

These are from one run. Speed in a browser was not measured. A burst of 5,000 payments to a follower that allows 1,000 a second was confirmed whole in 7.9 s.
