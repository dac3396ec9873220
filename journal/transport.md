# Transport and the threads around the engine

## Problem

A validator has two connections to each of 99 to 399 peers, sends and receives 5,000 to 10,000 small frames a second,
and has two cores. The cost is system calls and wake-ups, not bytes. A vote must not wait behind a block, a flooding
peer or a handshake. A dead peer must be noticed soon, because that shortens a failed round, and a returning one must
be connected again within about a second.

## Decisions

The alternatives in this table were rejected by reasoning. Only the chosen design was built and measured.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Data path | One `mio` loop per channel, driving `rustls` directly | Tokio tasks per connection: 1,600 tasks, a buffer for each, a channel send per recipient, and no point at which "everything that arrived together" can be verified as one batch |
| Channels | A thread each | One thread: decoding a 2 MB block hashes 8,000 transactions while votes wait |
| Handshakes | `tokio-rustls` on a third thread, which hands the socket and the TLS state to a loop | On the loops: anyone who can reach the port would spend the votes' CPU time |
| Vote signatures | On the consensus loop, one batch per pass | A verifier thread: one more hand-off for every vote |
| Identity | Raw Ed25519 public keys; ALPN carries the wire version, chain ID and channel | Self-signed certificates: an X.509 writer and parser for no gain |
| Unit of failure | Both connections form one session, and fail together | Independent connections: the engine would need a "half connected" state |
| Dead peers | A heartbeat after 1.33 s without a frame; 4 s of silence ends the session | A heartbeat at a third of the own `peer_timeout`: a validator with a longer timeout was disconnected by its peers. `TCP_USER_TIMEOUT` and keepalive alone: the kernel of a paused process still acknowledges. They remain as a 5 s backstop |
| Inbound limits | Each frame holds a permit of its sender's quota until the engine has handled it | One bounded queue: one peer fills it for all |
| Latency emulation | A due time on each queued frame, at the sender | At the receiver: two wake-ups per frame, and frames in flight would use up the quota |
| Repair signatures | Their own thread at normal priority | The head of the gossip verifier's queue: that thread runs at nice 5, and the prevote would wait for its batch |
| Submissions against gossip | Submissions first, but each batch also takes up to 256 gossip signatures | Strict priority: a client flood would starve gossip and turn every block into a repair |

A hand-off is one lock and at most one wake-up per batch, in both directions. All connections of a loop share one read
and one write buffer; an idle connection keeps its TLS state, rustls's 4 KiB read buffer and at most eight queue entries.

## Measurements

`cargo bench -p jonquil-network --bench hub`, three runs. One validator broadcasts 150-byte frames at 10,000 a second
and every peer echoes them. All peers are threads of the same process, on loopback. The machine (32 virtual AMD EPYC
cores) was shared, with a load average of 49 to 73, so the tails are mostly scheduling delay. The CPU time covers the
validator's network threads, including the kernel's loopback delivery, and no decoding.

| Validators | Emulated delay | CPU per frame sent and received | Arrival minus delay, p50 | p99 |
|---|---|---|---|---|
| 16 | 2 to 74 ms | 24, 29, 34 µs | 0.07, -0.04, -0.05 ms | 3.4, 2.8, 0.7 ms |
| 100 | none | 24, 27, 27 µs | 1.9, 1.8, 1.4 ms | 7.1, 8.1, 2.9 ms |
| 100 | 2 to 74 ms | 27, 26, 45 µs | 0.9, 0.9, 1.0 ms | 5.5, 5.6, 2.5 ms |
| 400 | none | 32, 32, 41 µs | 7.3, 6.0, 7.4 ms | 23, 14, 18 ms |

So 10,000 frames a second each way cost 0.24 to 0.45 of a core here. The last two columns show the other cost: a
broadcast is one write per peer in sequence, and with 400 validators the median peer waits 6 to 7 ms for its turn.
Writing to the most distant peers first, or submitting the writes together with `io_uring`, has not been tried.

`epoll_wait` rounds a timeout up to a millisecond, so the emulation subtracts half of one. With 16 validators the
earliest 1% of frames were 0.43 to 0.45 ms early and the median was within 0.1 ms.

Four processes with emulated latency, times from the log of the validator that dials, three times each:

| Event | Noticed after |
|---|---|
| SIGKILL | 40, 38, 38 ms, of which 32 ms is the emulated flight of the reset |
| SIGSTOP | 2.05, 2.08, 2.11 s |
| SIGCONT, until connected | 89, 89, 89 ms |
| Process start, until connected | 66, 245, 251 ms |

## Limits

- Emulated delay applies to frames and resets only. Handshakes and TCP itself see loopback, and the frames that a
  killed process was still delaying are lost, although on a real link they would arrive.
- Recovery from a partition is tested through a proxy that discards data, not with real packet loss.
- An invalid message pauses its sender for up to 100 ms. Valid but useless messages are limited only by the quota and
  by the 16 KiB that a pass reads from each consensus connection; there is no CPU budget per peer.
- rustls deprecates its `ring` provider because it has no post-quantum key exchange. Peer traffic is public data, so
  recorded traffic reveals nothing later.
