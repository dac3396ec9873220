# The confirmation path

The server has since left `jsonrpsee`, and coalescing has changed: see `rpc-transport.md`.

**Problem.** "Confirmed" counts when the client has verified it, so everything between the commit and that moment
is in the headline latency. The same node may serve 6,000 tx/s and 5,000 reads/s on two shared cores, and every
validator indexes all 20,000 tx/s.

Figures are from `benches/load.rs` in `crates/rpc`, on a shared 32-core machine whose load average was 12-67
during the runs. The tails are mostly that noise. The node is a mock that checks no signatures.

## One notification per connection and block

A certificate of 100 signers is 9 KB in base64. Sending it with each of 6,000 confirmations and 5,000 reads a second
would be 99 MB/s (computed, not built). Instead:

- One thread takes each commit, encodes the certified header once, and queues one message per connection with one
  Merkle multi-proof. It never waits for a socket.
- A submission is registered before the engine sees it. A commit that came earlier makes the engine say "nonce
  used", which is turned into the confirmation by an index lookup at the engine's height. No commit falls between.
- Reads carry `knownHeights`. The client verifies a certificate once per process, and does not decode later copies.

| One connection, three runs | Commit to verified p50 | p99 | Dispatch thread | Server | Client |
|---|---|---|---|---|---|
| 200 tx/s | 2.9, 3.0, 2.9 ms | 6.9, 4.2, 6.4 ms | 0.001 cores | 0.04-0.05 | 0.11-0.14 |
| 6,000 tx/s, 5,000 reads/s | 12, 11, 16 ms | 86, 21, 58 ms | 0.014 | 0.34-0.38 | 0.81-0.87 |
| 20,000 tx/s | 35, 35, 43 ms | 87, 61, 76 ms | 0.04 | 0.18-0.21 | 0.68-0.72 |

A first run on the busiest machine gave 18 / 40 ms and 42 / 85 ms for the last two rows.

I expected a few milliseconds at every rate. It is about 3 ms plus 8 µs per transaction of the connection, because
one notification is parsed, verified and delivered serially. The profile of the client is flat: the glibc allocator
at least 13%, JSON scanning 7%, hex 3%, and the rest mostly waking one task per transaction. The benchmark uses the
system allocator. Not tried: one Borsh blob instead of the JSON list, which callers without the library could not
read, and splitting a large notification so that its stages overlap. A hot client can use several connections.

## Packets per connection

On 2-core VMs a TCP packet costs about 130 µs of CPU, and `jsonrpsee` writes every message to the socket separately.
That saturated a validator with 5,700 tx/s and 1,400 reads/s on one connection. Both ends now write through
`CoalescingWriter`, and the client's `coalescing_interval` went from 1 to 4 ms. Three runs each, side by side, per second:

| | 200 tx/s, before | after | 6,000 tx/s, 1,500 reads/s, before | after |
|---|---|---|---|---|
| TCP segments from the client, with ACKs | 205-206 | 192-196 | 2,330-2,560 | 261-281 |
| TCP segments from the server, with ACKs | 210-211 | 191-196 | 2,270-2,340 | 279-283 |
| Wake-ups of the server's runtime threads | 206-212 | 198-204 | 1,250-1,410 | 930-1,180 |
| Cores of those threads | 0.03-0.04 | 0.03-0.04 | 0.21-0.27 | 0.16-0.20 |
| Commit to verified, p50 | 3.0 ms | 3.1 ms | 11-16 ms | 14-18 ms |
| Verified read, p50 (with 50 reads/s added at 200 tx/s) | 0.6 ms | 0.5-0.6 ms | 0.6-0.8 ms | 5.8-6.7 ms |

These are loopback figures, where a packet is cheap and holds up to 64 KB; with a smaller MTU the byte rate sets a
floor. The effect on the VMs is not measured here. Wake-ups fall much less than packets; each call is still its own task.

- The limit is a token bucket, not a minimum gap, so that a read right behind a submission is not delayed on a quiet
  connection. At 200 tx/s it therefore saves almost nothing; a longer `coalescing_interval` would, at its cost in latency.
- A task owns the write half, because buffered bytes must leave even if the library never polls the stream again.
- HTTP is exempt: with one call in progress per connection, a delay would merge nothing.
- Nagle's algorithm was not tried: it bounds writes per round trip, which on a local network is no bound.

## The transaction index

12 million random 16-byte keys in blocks of 4,000, which is ten minutes at 20,000 tx/s:

| Option | CPU seconds | Cores at 20,000 tx/s | Peak RSS | Written per transaction |
|---|---|---|---|---|
| `fjall`, one write batch per block, default keyspace options (one run, unpaced) | 62 | 0.10 | 255 MB | 111 B |
| Hash map, ingested into `fjall` as sorted runs of 200,000, no filters (two runs) | 23, 29 | 0.04, 0.05 | 63, 55 MB | 110, 132 B |

I chose the second; its CPU figure includes generating the IDs. I changed ingestion and filters together, so their
separate gains are unknown. Compaction is 70% of what remains, and grows with the history, which I did not measure
past 12 million. It syncs once per run, every 10 s. The hash map is needed anyway for "queryable at once", and
costs 1.2 ms per block before the notifications go out. Without filters, a lookup takes 120-180 µs from the page cache.

An entry is checked against its block, and the stored progress is clamped to the node's height at start, so an index
that is behind, ahead, lost or damaged costs time and never a wrong answer.

## Order of submissions

`jsonrpsee` runs each message as its own task, so two calls can swap, and a replace can overtake its place. Allowing
one call in flight would add a round trip to the coalescing delay. The calls carry a sequence number instead.

## Slow subscribers

Closing a `jsonrpsee` subscription leaves the socket open, and stopping a connection waits for a blocked write. So the
server has its own accept loop and keeps a second descriptor with which to shut the socket down.

## What failed

The client first suspended a node only when a whole call failed with `ChainStalled`. That refusal arrives per
transaction, so a stalled node stayed the preferred endpoint. A failover test caught it.
