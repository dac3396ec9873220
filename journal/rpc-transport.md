# The RPC transport

**Problem.** One WebSocket took a node to 4.3 GB with 2 MiB `id` values or batches that wait for a height, and 1,000 unfinished
uploads held 2.7 GB. The `jsonrpsee` server limits messages, not bytes, and offers no hook between the socket and its own
buffers. It also accepted HTTP/2, dropped calls without an `id`, and had one output queue for reads and confirmations.

## Options

| Option | Verdict |
|---|---|
| Middleware and a counting socket around `jsonrpsee` | Not built. A socket cannot tell when a request is freed, and the output queue stays in order |
| `tungstenite` | Not built. It reserves the announced length of a frame at once, and keeps that capacity while idle |
| `hyper`, the frame header codec of `soketto`, and a JSON-RPC envelope of 230 lines | Chosen. The same four floods add 8-29 MB |

- **Evict, never wait, at a shared limit.** With backpressure on the total, whoever holds memory locks the others out. Each
  connection has its own backpressure, and at a shared limit the largest connection of the largest client is closed.
- **A shared notification counts once** toward the total. Otherwise one sweep with 100 subscribers would evict healthy ones.
- **One huge message at a time.** The first rules admit about 350 MB in a block. Limits above that bound nothing, and paging would
  change every stream for blocks that can no longer be made. A block with 662,500 fills was read and streamed this way. The cost: a slow
  reader can keep others from messages above 32 MiB on that node for 60 s at a time.
- **Options are in the URL**, since a released node refuses an unknown parameter but ignores a query.
- **A call without an `id` is answered**, against the specification. Executing it in silence would hide a refusal.
- **An unknown market** has valid proofs of an empty book. A third range in the book's proof would break released clients, so
  the library reads the certified parameters once, and only for an empty book, an error or a stream.

## Each change by itself

`cargo bench -p jonquil-rpc --bench load -- confirm RATE 2500`, `confirm 6000 0 512` and `sequential 1`, on an otherwise idle
32-core AMD EPYC over loopback: a mock node with one RPC thread, one connection and 200 ms blocks. Old and new ran alternately,
three times each. Latencies are the range of the medians. The p99 of 50 blocks is one block, and varied fourfold within a build.

| Change | Figure | Before | After |
|---|---|---|---|
| The transport, with priorities and no write timer | Commit to verified at 6,000 tx/s, beside 512 reads in flight | 33-40 ms | 8-11 ms |
| | The same, p99 | 54-114 ms | 22-37 ms |
| | Verified read at 6,000 tx/s | 4.2-5.5 ms | 3.0-3.2 ms |
| | Server cores at 30,000 tx/s, with dispatch | 0.20-0.35 | 0.17-0.20 |
| | Packets per second from the server at 6,000 tx/s | 290-300 | 480 |
| No delay for callers that await replies (before and after are from different runs) | Sequential verified calls per second | 251 | 3,490-3,680 |
| | Packets per second from the client at 6,000 tx/s | 250 | 330-360 |
| Confirmations in parts of 256, one tracker lock per part | Commit to verified at 6,000 tx/s | 8.3-10.8 ms | 7.6-7.8 ms |
| | The same, p99 | 12-35 ms | 17-51 ms |
| | At 30,000 tx/s | 21-33 ms | 19-20 ms |
| A submission ends the client's write delay | Submitted to accepted at 6,000 tx/s | 5.0-5.3 ms | 3.0-3.1 ms |
| | At 30,000 tx/s | 6.0-6.6 ms | 3.9-4.0 ms |
| | Packets per second from the client at 6,000 tx/s | 350-365 | 375-395 |

The 250 calls a second were the token bucket of one write per 4 ms, at both ends. The server needs none, because it writes about
twice per packet of the client. The client keeps it, since a packet costs about 100 µs on small virtual machines, and suspends it when a
delay ends in silence. The additional packets would cost a busy validator about 0.03 cores there (computed).

I expected much more from the parts. The worse p99 did not recur in six later runs (9-23 ms).

## What is left

From 6,000 to 30,000 tx/s the RPC thread gains 2.4 µs per transaction, including the mock's pool, and dispatch 0.8 µs. Hashing and
decoding a transaction need about 0.5 µs (estimated), and its signature 6 µs or more, so RPC is no longer what limits a node.

A block's first confirmation is verified after 5-6 ms at 6,000 tx/s, and after 9-10 ms at 30,000. About 3 ms of that is the fixed cost
with 100 signatures, and the part that grows is indexing, which precedes the notifications. The rest arrive about 3 µs apart, mostly in the client.

Not tried: notifying before indexing, which makes every lookup wait for a dispatch in progress; and a binary confirmation.
