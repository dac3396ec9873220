# The speed of submissions in the RPC server

Figures are of three alternating runs on a quiet EPYC without IFMA, with seven cores for each node. `scripts/benchmark-http.mjs` measures the first table.

## Payments over HTTP

| At a follower with default limits, ms | Before | After |
|---|---|---|
| One payment | 112, 135, 125 | 112, 52, 125 |
| Ten `sendTransactionAndWait` in a batch | 782, 792, 793 | 72, 73, 71 |
| 100 concurrent requests | 15,294, 15,361, 15,282 | 246, 240, 252 |

**Batches** ran their calls in sequence, so each payment waited for a block of its own. Running all calls concurrently would let a read pass the payment before it, and would defeat the limit on a
batch's results. So only consecutive submissions overlap. Their results are charged to the connection while they wait, since one slow payment can hold 255 large receipts.

**Concurrent requests** each take a connection, and those above 32 were told to wait 5 s. The rate limit allows 500 calls per second, each open for up to a second, so the two limits contradicted each other.

| Option | Verdict |
|---|---|
| A shorter retry hint alone | Not built: 100 payments still need four rounds |
| HTTP/2 | Not built: `fetch` uses it only with TLS |
| 512 connections for each client | Not built: 32 addresses could then fill a node, instead of 512 |
| 512 while half of all are free, else 32, and a hint of 1 s | Chosen. Filling a node takes 272 addresses |

An exempt client needs the same 234 to 262 ms for 100 payments, so the limits no longer add anything.

## Threads

A validator had one RPC thread, which takes 5.1 µs per transaction, and each connection was one task. Now half of the cores serve RPC. A `sendTransactions` call with a `sequence` and at least
64 transactions moves to its own task after its rate check, and the sequence restores the order. One thread is never given such a call, so reads do not queue behind them. The 500 ms timeout of the
sequence applies only to a predecessor that has not arrived; otherwise a small call would pass a large one that waits for a thread.

| 45,000 tx/s through one of four validators | One thread | Three threads |
|---|---|---|
| RPC threads, µs per transaction | 5.1, 5.2, and a run that collapsed on a contended host | 6.5, 6.0, 6.8 |
| Dispatch thread | 1.1, 1.1 | 1.4, 1.1, 1.4 |
| p99 of accepted transactions, ms | 766, 700 | 831, 700, 815 |

The single signature thread was saturated in all of these runs, so they show only the cost.

A profile had the tracker's cache misses first: a tenth of the RPC thread, and over a third of the dispatch thread. The second column also registers 128 transactions under one set of
locks, and loads the entries of a block in a pass of their own. Together they showed no gain, and the RPC threads waited 0.2 cores for the scheduler instead of 0.05,
so both were removed. The threads alone have not been timed.

## One `sendTransaction`

It cost 305 to 445 µs above an idle node before these changes, and 317 to 428 after. The target is 150. In a profile on a shared machine, the RPC, engine and signature threads
each had about a third, and a third of their sum was in the kernel. A call passes between threads four times, and each time wakes one.

Spacing small signature jobs 3 ms apart had limited a caller that awaits each answer to 333 calls/s. A job of one signature now counts as a sixth. Three alternating runs on a busy machine with IFMA, with a fee:

| Build | One caller, calls/s | 32 callers, µs per call above an idle node |
|---|---|---|
| da41a81 | 837, 357, 422 | 386, 345, 432 |
| Spaced jobs | 296, 316, 325 | 401, 344, 314 |
| With the exception | 410, 395, 1,018 | 290, 444, 264 |
