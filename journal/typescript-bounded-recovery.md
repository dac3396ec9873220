# Bounded recovery in the TypeScript client

## Problem

A read had no deadline and no limit in flight. Its timeout closed the connection, which failed every other read on it, and each of those tried all endpoints three times. Every answer had a certificate, and every outdated read polled all endpoints.
So a pause of the client itself suspended its nearest endpoint, and moved a backlog with its retries to distant ones.

## Design

- **A window of reads** (`transport/budget.ts`): 32 to 1,024 in flight, the observed throughput times 1.25 baseline latencies plus 50 ms. The baseline is the latency with at most 32 in flight, so a distant or slow endpoint gets a large window, and a full link a small one. Above 200 ms, a backlog has it measured again every few latencies.
- **Reads that have waited under 200 ms go first,** then the newest, and every eighth permit goes to the oldest. A backlog then uses only the spare capacity, and no read is refused before its deadline.
- **One token bucket** of 256. A success adds 0.1, and time adds 10 a second. A successful retry gets its token back. Optional probes need a bucket that is half full.
- **A timeout counts from the last answer to an earlier call,** and restarts after a pause of the process, three times at most. Only then does it close the connection.
- **`certificatesOnce`,** and no decoding of a header that was just verified.
- **The first endpoint that is not distant,** by the shortest round trip ever seen, which no queue can increase. A node whose median answer takes 250 ms more displaces no earlier one, until its next probe.

## Results

`npm run benchmark:recovery -- --pause client` (or `link`, `node`): four validators behind a proxy with regional delays, 400 reads and 50 payments a second, and a pause of 3 s. Headers count as 6.3 KB, and the link has 1.3 times the rate that each library needs.
A second is normal if 99% of its reads take at most 500 ms, and of its payments 1 s. `--library` selects another build. Three cores of a busy machine, three runs each, with the same node binary.

| | Commit 8ed013ae | Now |
|---|---|---|
| Normal rate; bytes per read | 24.9 Mbit/s; 7,340 | 4.7 Mbit/s; 1,420 |
| Seconds to normal service: client paused | 9, 9, 9 | 1, 1, 1 |
| Link paused | 8, 8, 8 | 2, 2, 3 |
| Nearest node paused | 2, 2, 1 | 0, 0, 0 |
| Client paused: calls for the 5,200 reads of the next 13 s; those at distant nodes | 7,306 to 8,091; 2,106 to 3,396 | 5,200; 0 |
| Their p50; p99 in ms | 810 to 1,450; 3,800 to 4,000 | 104 to 114; 7,960 to 8,200 |

No read or payment was lost in these runs. The earlier library did not collapse for good, as the Rust one did, because closing a connection discards its queue. **The cost** is in the last row: the reads of the pause itself wait longer, and new ones take 100 to 200 ms until those are done.
After a link pause of 8 s, service was normal in 5 s, but 1,707 of the backlog's reads reached their deadline (one run).

`certificatesOnce` gives the first row, and nothing else: with a node that lacks it, the new library also recovers in 1 s (one run).

## What failed

| Version | Seconds | Cause |
|---|---|---|
| The window moves by one per answer | Client: 9 | It reacted one latency late, and oscillated |
| The window follows Little's law | Client: 1, 6, 6. Link: 12, 8 | I first blamed the busy machine. But the resend timeout had sent the whole backlog to three standbys, whose confirmations and certificates took all spare capacity |
| Only the oldest transaction is copied | Client: 1, 1, 1. Link: 2, 13, 2 | Traces of slower runs showed that the resends after the return exceeded their timeout, which suspended the nearest node again. Other traffic also inflated the baseline |
| Four times that timeout during a backlog of reads, and a new baseline each second | Link: 7, 4, 4, 11, 2 | Each measurement buried a few reads in the stack |
| Recent reads in their order, and no measurement below 200 ms | Link: 2, 2, 2, and the results above | |

`readTimeoutMs` is the deadline of `8 T`, because one connection also carries bulk reads. It gains little here, as a timeout closes the connection.

## One endpoint held the window

A model tester found two regressions from commit 8ed013ae, with four validators of which the first had a fault.

| Fault | Failed reads before | Now |
|---|---|---|
| It is paused, and 100 bulk reads follow | 96 of those 100. 32 held every permit for 16 s, and no short call detected the pause | 0 |
| Its link has 20 KB/s, at 50 reads a second | 926 of 1,600. Its answers extended the timeouts, and the window hid the backlog from them | 0 |

**Cause.** A timeout used to detect a lack of throughput, because the queue was at the node. The window moved the queue into the client, where nothing observed it. Stricter timeouts or an aging round trip would miss a node that serves 200 of 300 reads a second, at 160 ms each.

**Design** (`transport/saturation.ts`). The backlog is sampled once per `T`, after a probe if the endpoint is idle. Reads leave the endpoint for `8 T` if the backlog exceeds `4 T` of its answers, or has not shrunk in `3 T`. Its open reads lose their permits, and each failover has its own deadline. Sessions and streams stay.

| Rule for the move | Seconds to normal service after a link pause |
|---|---|
| The backlog will outlast its deadline, by one second of samples | Over 16, twice: the pause itself caused a move |
| The same after a probe, over 2 s, and with a margin of 4 | 4, 13 (beside a second run), 2, over 16, 2 |
| The present one | 3, 2 alone. 13, 2, 2, 2 with two runs at a time on three busy cores, and no move in any. The library without this change took 4 and 11 in that way |

A wrong move sustains itself on a full link: the distant endpoint adds its certificates, so the backlog stops shrinking there too. That is why no rule projects the drain rate.
**What remains:** a backlog below `4 T` of answers that shrinks, but too slowly, causes no move. A slow endpoint is tried again every `8 T`, which delays some reads by up to 8 s.

## Bounds

`T` is `requestTimeoutMs`, and `n` the number of endpoints.

| Kind | Bound |
|---|---|
| Each call of a read | One permit of the window, which it awaits for at most `8 T`, its deadline |
| Move from a saturated endpoint | One per `1.5 T`, which frees the permits of one window. One probe per `T` while reads wait and it is idle |
| Failover or further round after a timeout, a disconnection or `retry: later` | One token, which it awaits for at most `8 T`. At most three rounds, and none begins after the deadline |
| Failover after another error, or a failed handshake | No token, as no overload causes it. At most `n - 1` per round |
| Extension of a timeout | Three, each of at most the timeout |
| Repetition of an outdated read | One, and only after a later block was proven |
| Poll of all tips after an outdated read, or by a lagging stream | One at a time, and one open call per endpoint. `n` spare tokens, or else one poll per `max(1 s, n × 100 ms)` |
| Probe of a suspended endpoint | One at a time, at intervals that double from 1 to 64 s. Charged, but never withheld |
| Measurement of an unused endpoint | The same probe, with a spare token, at intervals that double from 2 to 256 s. None while the first healthy endpoint is within 25 ms |
| Check of a node that lacks a future height | One at a time per endpoint, with a spare token. At most four calls |
| Trial connection to a load balancer; replacement of a connection | At intervals that double from 1 to 64 s; once a second |
| Poll of the signing clock | One at a time, only while a signing waits: one call to each endpoint, and then one each per 200 ms for `T` plus two block intervals |
| Lookup that finds nothing | One further call to each endpoint, and two more after a timeout. No lag is needed for it, so it takes no token |
| Hedge of a scan or proof loop (`turns.ts`) | One further endpoint per `2 T`, which doubles to `8 T`. Its calls are reads, except one loop of change proofs per endpoint |
| Poll for the block time of submissions; for the parent block of streams | One read per 100 ms each, for the whole client |
| `getHeightAtTime` of a past time | One read per 100 ms for each such call, for at most 16 s |
| Resubscription of a stream | Once to each endpoint, and then a pause that doubles from 200 ms to 1 s, until `streamTimeoutMs`. An update resets it |
| Snapshot of a book | One read per 200 ms, until `streamTimeoutMs` |
| Resend after `RateLimited` or `PredecessorMissing` | After 50 ms to 1 s, as the node asks. At most 4,096 transactions of a session |
| Resend after a failure | Once to each endpoint, and then a pause of 200 ms, until the refusal or the end of the window |
| [Copy to a standby](typescript-copies.md) | After a timeout, only the oldest transaction, or 33 from a removal. Before a cancel, all. Each goes once to each of at most three at a time. A further standby per `resendTimeoutMs`, or per 100 ms before a cancel, or after a failure, which excludes that one for 1 s |
| Failover without a confirmation | After two timeouts, which double from `resendTimeoutMs` to eight times that. At least four times that while reads wait and the endpoint answers |
| Return of a busy session to the preferred endpoint | Once per 5 s, or per suspension that ends |
| Fee check before a waiting cancel | 64 transactions per 100 ms, block interval or quarter of the cancel's age, whichever is longest |
| Repeated signing of a skip | After 200 ms, doubling, until the window ends |
| Expiry scan | One for the client, with 16 reads at a time and a pause of 200 ms. It keeps the newest 262,144 IDs. Three lookups per transaction and `expiryTimeoutMs` if it fails |

Resends and resubscriptions take no tokens: a cancel must not wait behind the retries of reads, and 2,000 streams would need 200 s of tokens after an outage.
