# Bounded recovery of links, streams and followers

## Problem

A model tester found overloads that outlast their cause. One loss burst raised the parity, which filled the uplink and renewed the bursts. Streams below the block cache, and
followers of one upstream, stayed behind after one pause. In each, being behind cost more than keeping up, so each now has one budget at one place.

All figures are single runs on four cores of a busy shared machine, beside commit 8ed013ae. Figures of that commit marked * are the tester's, on six cores.

## Datagrams

| Change | Script in `checks/reproductions` | Before | After |
|---|---|---|---|
| Extra parity is at most a sixth of a node's datagram bytes, and loss at a standing queue ends it | `loss-burst-saturates-uplinks`: p50 in ms, from 270 | 490* | 268, at 15 to 18% more upload |
| An acknowledgement that is far later than TCP's round trip does not count | `shaped-udp-never-falls-back`: precommits of 200 | 2 to 4* | 200 |
| A send error suspends the offload of one path for 1 s | `address-loss-disables-gso`: writes per frame, from 1.8 | 11* | 1.8 |
| The redial delay grows with the number of dials, and a lookup is reused for 1 s | `redials-flood-resolver`: queries per second | 2,600* | 286 |

- **The parity budget is per node.** A share per link would protect only one vote in twelve, since a vote needs 100% more for a burst of five, and the uplink is what fills.
  Its effect on steady burst loss between 100 validators is unmeasured.
- **No new fallback rule.** A late acknowledgement just leaves the link unanswered, and the existing states do the rest. A window that shrinks at delay alone was rejected by calculation:
  six links at the minimum window still exceed 1 Mbit/s. A throttled path answers probes, so it returns to datagrams for about a second after each; a repeated fallback keeps its
  backoff of 4 s, and the alert looks at the last three minutes.
- **A longer route.** One link cannot drain a queue that 150 links share, so a probe of the minimum as in BBR would prove nothing. The minimum now expires after 2 to 4 s instead of 60 to 120,
  and the window regrows by an eighth per round trip. A real queue that lasts longer is then limited only by the rule of 12% loss, and the parity by its budget.
- A burst is now what is still missing at the acknowledgement, so reordering adds no parity.

## Streams

The encoded notifications were kept only for the 24 highest heights, so each lagging subscriber took its own turn at the disk for each height. They are now kept by age, a
turn reads a range, and the other subscribers wait for it. An account's turn follows the index and reads outlines. A follower keeps 10 s of blocks, within 256 MiB.

| On a follower with two cores, at 20,000 tx/s | Before | After |
|---|---|---|
| 2,000 book streams of a raw client, after a pause of 8 s | The lag grows by 21 blocks/s | Current at the first sample, 10 to 17 s later; the client, one Python thread, was disconnected as slow from 35 and 288 |
| 1,000 book streams from 5 s back | The lag grows* | 1.3 s |
| 10,000 account streams from 30 s back: caught up, and the last after | 6,246 after 40 s* | |
| With ranges and outlines | | 7,668 after 22 s; the rest were ended |
| The index search stops at its first block, and a stream may use its range before it is ended | | 9,464 after 30 s |
| Four reads at once | | 9,995 after 12 s |

**Wrong guess:** that the reads' CPU time was the limit. The one replay thread was busy for 40% of the time, and otherwise waited for the runtime to start the next read.
Serving all account streams in one sweep by height would read each block once, but one deep replay would hold the sweep.

With `jonquil read-load`, the verifying client took 43 µs per update, so its two cores limited it: 1,000 streams had not caught up 20 s after the pause, and 2,000 exceed it without one.
500 caught up, with a largest block age of 9.5 s.

A lag in blocks cannot decide that a stream is too slow, because a follower that catches up dispatches hundreds a second. A stream ends only if it is also slower than the block interval.

An idle account stream costs one proof per `idleIntervalMs`. The library's probes would have cost more than that, so a stream with a long interval starts none.

## Followers

Each connection slot may request the bytes that the chain commits, and gets no pushed bodies meanwhile. Only the excess is shared. The debt stays with the slot, or a reconnect would
buy one large block. Strict priority for the least lag would let a follower that requests recent blocks starve a restore, so every other turn goes to the longest wait.

The feed also decoded and hashed every block that it served: about 150 MB/s per core, judged from the validator's CPU time. It now sends the stored bytes after their checksum.

| Followers, tx/s; paused for 10 s | Before | After |
|---|---|---|
| 12, 10,000 | 100 blocks behind after 25 s | All current after 16 s |
| 4, 50,000 | Never* | After 32 and 45 s |
| 12, 20,000 | Never* | Not within 34 s |

All nodes and the load shared four cores, which were full in every run after the change: at 12 and 20,000, merely keeping up takes them all. By calculation, the default budget of four cores
clears those backlogs in 4 to 5 s. Sync between validators still decodes each block, and has the same rate per core.

## Bounds

| Retry, resend, poll or fallback | Bound |
|---|---|
| Parity | `1 + ceil(k / 10)` packets per `k`, and a sixth more after bursts, with a credit of 64 KiB per node |
| Resend of a datagram frame | Once, over TCP, within the send queue's limit |
| Acknowledgements | Two packets per 20 ms and link |
| Probes | Two packets per half timeout while an answer is due; per 0.1 to 4 s in a fallback; per 10 s when idle |
| Return from a fallback | Once per 4 s after the first five, until the link has been stable for 10 s |
| Send into a full UDP buffer | Every 1 ms, for 100 ms |
| Segmentation offload after an error | One failed call per second and link |
| Heartbeats | One per 1.33 s and peer, and one per 15 s on the bulk channel; constant in total above 100 peers |
| Redial | Per 0.2 to 0.4 s and address, or 2.5 to 5 s if rejected; about 130 a second in all, after eight quicker attempts each |
| Name lookup | One per second and host if it succeeds, otherwise one per dial; 32 threads |
| `accept` after an error | Every 50 or 100 ms per listener |
| Replay reads of streams | One at once on a validator, four on a follower; 5 ms, 256 KiB or one block each |
| Poll for a block that the log lacks | Every 20 ms for 500 ms, by a stream or call; every 5 ms by the one dispatch thread |
| A stream that stays behind | Ends after 11 s, with a retry hint of 1 s |
| Idle proofs | One per 2 s or more and stream |
| Vanished RPC client | 20 s after unacknowledged data, or after silence and five keepalives |
| Follower's reconnect | Every 250 ms per upstream, of at most eight; 5 s after an invalid message |
| Follower's repeated request | Never sent twice on one connection while it is open |
| Feed's responses | The chain's rate per slot, with 12 blocks of credit, plus `feed.sync_bytes_per_second` |
| Feed's pushes | Three bodies per height; 36 unread; a heartbeat per 20 to 250 ms |
| Read probes of a follower | 500 a second per connection |

## Faults of operation

- **Threads.** Tokio panics only if its blocking pool is empty, so each runtime of a node keeps its blocking threads, and starts one at once. At a limit, work then waits for that thread.
- **Memory.** Returning freed memory would bring back the page faults for which it was kept. A purge now uses `MADV_FREE` on whole huge pages: they stay mapped, the kernel can take them, and the metric
  subtracts `LazyFree`. After a burst it fell to 106 MB, against 240* for good. The allocator's reserve no longer counts toward `RLIMIT_DATA`: 151 MB instead of 1,139*.
- **Descriptors** are divided once, at the start, so a set that grows later takes from the reserve.

## On quiet cores

At commit 636be60a, on AMD EPYC cores that nothing else used, apart from the 12 followers, which ran beside the end of a CI run. The first three rows alternated with 8ed013ae.

| Case | 8ed013ae | 636be60a |
|---|---|---|
| 2,000 verified book streams of a follower with two cores, paused for 8 s in a run of 45 s: updates per second, of 50,000 | 9,400, 14,400, 20,600 | 50,000 in three runs |
| The oldest block in those runs | 34 to 37 s, at the end | 9.7 to 10.4 s, the pause included |
| 4 followers at 50,000 tx/s, paused for 10 s: time until all are active | Over 230 blocks behind after 20 s, in two runs | Within 8, 8 and 4 s |
| 12 followers at 20,000 tx/s, likewise | 370 blocks behind after 24 s, in two runs | Within 4 s in three runs |

In the alternating runs, one run of 8ed013ae and all three with 12 followers of 636be60a lost a follower at its start. Their ports were in the ephemeral range, beside the 2,000 connections of the streams.
With that range moved, none was lost.
