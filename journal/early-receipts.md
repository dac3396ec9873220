# Receipts before the certificate

**Problem.** After the engine had a certificate, a confirmation waited for the execution thread, which is often in a later block, then for the
overlay, the index, the proofs and two more threads. On 100 machines a block takes 23 ms of each 80 to execute, and far more in a burst, which is where the p99 is.
It also waited for the client's own node, however late that committed.

**Decision.** The dispatch thread sends receipts and proofs after the execution, and the client checks the proofs then. At the commit, the engine
thread hands the certificate straight to the RPC runtime. The first certificate on any connection proves the receipts of all.

`jonquil-chaos predict`, 40 validators, 20,000 tx/s, one seed:

| | Confirm p50 / p99, ms | Read p99, ms | Cores of a machine |
|---|---|---|---|
| Before | 347 / 466 | 13.7 | 0.82 |
| After | 336 / 458 | 13.7 | 0.83 |

The early certificate and the choice of the first one were not measured apart.

| Question | Chosen | Rejected by reasoning |
|---|---|---|
| Which receipts does a commit still send? | A mark per subscriber, which a resend clears | A list per block: a client that submitted the same bytes again would get no answer |
| A read from another process right after a confirmation | Reads wait until the certified block is applied | Serving the old state, which breaks "queryable at once" |
| The 4 ms between two calls | Kept. It costs about 2 ms at 200 tx/s (computed), before a gossip tick of 40 | No delay: half as many calls again, each with two frames and seven thread wake-ups on the node |
| Verifying a certificate once | Already so, per process | |

**What failed.** In one process, the load driver's regions shared a client, so on `localnet` asia got certificates from us-east with no delay.
That is a false gain, and reads then waited about 100 ms for their own node. Each region now has its own client.

## Other ways to confirm

Four validators with emulated regions and one follower, a development build, 200 single transactions each, side by side at a load average of 59, so noisy.
The standard error of each mean is 2 to 4 ms.

| Through | p50 | Mean | p90 |
|---|---|---|---|
| The Rust client | 279 | 279 | 328 |
| Python | 279 | 280 | 330 |
| The Rust client and a follower | 270 | 267 | 308 |
| `jonquil tx`, with a thread per core | 330 | 332 | 401 |
| `jonquil tx`, on one thread | 305 | 307 | 368 |

The command line was the worst. Its runtime started 32 threads for three calls; `query account` went from 48 to 18 ms with one. Of the rest, starting
the process takes 12 ms and two fsyncs 4. The follower probably wins only because `localnet` does not delay its links to other regions.
