# A client recovers from an overload

## Problem

On 100 machines, a hot region's client confirmed 81% on a healthy chain, and received 3.3 Gbit/s. `checks/reproductions/client-collapses-after-pause` shows the same on one machine:
eight validators, 1,050 reads/s through a proxy with a limited link, headers counted as 6.3 KB, and one SIGSTOP of 3 s. Ten seconds later, 36 of 10,491 reads succeeded, with 523 calls for each.

Lag enlarged the answers and multiplied the calls:

1. `knownHeights` was stale when the node answered, so each answer carried a certificate that the connection already had.
2. A timeout freed the permit and discarded the answer, which the node still sent. Each failover started another call for every waiting read.
3. Each failed read probed for itself, and probes waited behind reads, so an idle remote node looked faster.
4. In a stall, each view polled all endpoints for certificates.

## Design

| Kind | One place | What it replaced |
|---|---|---|
| Certificates | The node's socket writer sends each once (`certificatesOnce`) | Hoping that `knownHeights` is current |
| Equal order books | The same writer refers to an earlier result (`booksOnce`) | |
| Reads in flight | `ReadWindow`, per connection, by Little's law | A fixed 1,024 permits, and the pause of a method after a timeout |
| Retries and hedges | `RetryBudget`, charged where a call is sent | No bound |
| Stale reads | The node refuses them (`readTimeoutMs`) | |
| Probes | `SharedProbe`, per connection, with high priority | One per failed read, and one per view |
| Tip polls and expiry scans | One per set of endpoints | One per view |
| Certificate streams | Two per client; other watches are light | One per active endpoint |

## Results

Each row is one run of that script on four cores of a busy machine. The times count from the end of the pause until the median read takes under 50 ms.

| Build | Link in Mbit/s (needed) | Bytes per read, afterwards | Recovery | Failed reads |
|---|---|---|---|---|
| Commit 8ed013ae | 120 (40) | 3,050,000 | None | 17,411 |
| Certificates once, window, budget and probes | 120 (32) | 3,546 | 1 s | 0 |
| The same | 46 (32) | 3,596 | 8 s | 0 |
| The same, with 9 KB headers | 50 (32) | 3,418 | 7 s | 1,590 |
| With books once | 34 (19) | 1,807 | 2 s | 0 |
| The same, with 9 KB headers | 50 (20) | 1,803 | 1 s | 0 |
| The same | 27 (19) | 1,675 | 8 s | 367 |
| With no suspension for the own backlog | 27 (19) | 1,803 | 3 s | 0 |

Certificates come on top, at 300 bytes per read in this load; the client's two watches receive them anyway. During a backlog a read has only 1,200 bytes, because more books are equal.
The rest is proofs, which grow with the state and the books: 2,700 bytes at fifteen times the order rate, and 2,700 at 40% of the read rate, where fewer books repeat.

With 30% to spare, serving the backlog of a 3 s pause at the usual size would take 7 s. It is faster because its books repeat.

**Wrong guess:** that priority for probes would keep reads local. At 27 Mbit/s, probes still waited in the socket buffers, so the client failed over and hedged every waiting read: 2.6 calls for each.
An endpoint that keeps answering a backlog is therefore not suspended for a late probe, and its waiting reads are not hedged.

**A validator that falls behind.** One of four, at 5,000 tx/s and 2,000 reads/s; the worst p99 of any second in ms, one run each:

| Fault | Confirmations: 8ed013ae; now | Reads |
|---|---|---|
| SIGSTOP for 6 s | 336; 317 | 305; 264 |
| Its execution thread is starved for 6 s | 1,343; 717 | 187; 230 |

The router already left such a node by comparing heights. What changed is for clients that it does not cover: a read's `NodeBehind` suspends the endpoint, and a node that is 1 s behind lets no call wait.

## A backlog at one faulty endpoint

A model tester found that this design failed reads beside three healthy endpoints, where commit 8ed013ae failed none. Two assumptions were wrong:

- **That an overflow is the client's overload.** A read that overflowed a window paid a token for its first call, so one slow endpoint drained the budget. Now the first call that is *sent* is free. It duplicates no answer,
  and an endpoint can cost only as many tokens as its window admits calls, which shrinks with each late one.
- **That a backlog excuses a timeout.** A faulty endpoint creates its own backlog, so it was never suspended. Now the excuse ends when another endpoint answers the same read within a quarter of the timeout.

| Fault of the first of four endpoints; 300 reads/s for 40 s | Failed of 12,000: before | Now | Slowest read |
|---|---|---|---|
| A link of 150 KB/s | 3,331 | 0 | 2.3 s |
| It answers probes, and withholds `getAccount` | 2,072 | 0 | 1.6 s |

The pause of 3 s still fails no read, and the recovery takes 1 s at 120 Mbit/s and 3 s at 27. These are single runs, with both changes.
`checks/reproductions/reads-fail-beside-healthy-endpoints` runs both cases, outside CI. `read_backlogs.rs` has one test for each change, and both fail on the code before the fix.
Its first three tests applied a timed load through a throttling or withholding proxy, and passed without the fix. The present ones time out all queued reads in one step of a paused clock, and count the reads that reach the endpoint after a hedge. Neither has a slow link.
**The cost:** overflowing reads now reach more connections of a shared link. After a pause of 6 s at 27 Mbit/s, the recovery took 9 s instead of 5 s, and 1,956 reads failed instead of 1,680 (one run each).
Such an endpoint passes its probes, so it is tried again after each suspension, which doubles up to 30 s. Each trial delays the reads of about 2 s.
A refund for every successful hedge was not taken: on a shared link, those hedges are the duplicates that the budget bounds.

## Open

With 100 validators at 20,000 tx/s, one region of 25 was frozen for 15 s. Its client had a p99 of 1.2 to 1.7 s meanwhile (8ed013ae: about 600 ms), with 28% of the tail at one standby. The router's model does not show that concentration.
After the freeze it had 1,232 `QueueFull` refusals and 460 expiries (8ed013ae lost 409), with 12% of the tail at a local node that was still catching up.
A probable cause: the first node that resumes has no available peer, so it returns after one probe, and it is the only near endpoint, so every route moves to it.
`routes_do_not_concentrate_on_the_first_node_that_resumes` shows that move. Untried: a limit on the routes that a returning node takes per probe.

## Options that were not taken

- **`timeoutMs` as a parameter of each read.** Nodes refuse unknown parameters, so a new library could not have read from an old node. The value is the same for all calls of a connection anyway.
- **One window across endpoints.** A silent node would hold all its permits. The windows of connections that share a link each shrink by themselves.
- **A target latency below 500 ms.** A node waits that long for `minHeight`, which would look like a queue, and shrink the window of a slightly lagging node to its minimum.
- **Charging every retry.** An endpoint that refuses all reads would then use up the budget, and nine reads in ten would fail beside an honest standby. A read that succeeds gets back the tokens of the calls that followed a refusal, which duplicate no answer.
- **Newest first in the queue.** It would end a backlog at once, but starves some tasks of a program that simply has more concurrent reads than the window.
- **The block ID in a light notification.** A node knows it from the proposal, so it proves nothing. A height counts when its certificate has arrived from anywhere.
- **A return after one probe, always.** The second probe is when a returning node's lag is compared with its region's. It is omitted only after a silence, and if no node of that region is available, which is when the client is paying for distance. Returning that soon to a node that had said it was behind cut one seed of a fivefold overload to 8,100 tx/s, below its limit.

## The bound of everything that the Rust client repeats

T is `request_timeout` (1.5 s), and R is `resend_timeout` (1 s).

| Mechanism | Bound |
|---|---|
| Retry, hedge or new connection of a read | One token for each call after the first that was sent: a tenth of the successes, 10 per second, a reserve of 2,048. None after 8 T. At most three connections to one endpoint, and one final repetition per failed call |
| Calls after a refusal, in a read that succeeds | Refunded. `max_read_attempt_count` (4) endpoints, and further ones only if they are known to be current |
| Asking on after `unknown`; after `HistoryPruned` | Free: four endpoints; each endpoint once. No lag causes either |
| Repetition after a change proof; after an outdated answer | Once per call; twice per read |
| Late or abandoned call | Holds its permit for at most 4 T |
| Fetch of a missing header | One at a time per connection, after 10 ms, and after the fetch of another connection or 50 ms. So at most one per connection and height |
| Probe | One in flight per connection, and one queued for all later callers. It has a certificate only for a new height. The router's are at least 200 ms apart per endpoint, growing to 2 s in a stall; a returning endpoint gets two per second |
| Watch; region | One call per watched endpoint in 2 s; one per endpoint until it is known |
| Tip poll | One per set of endpoints in `max_block_age` / 2, or in 500 ms while the chain advances and answers are outdated. `fetch_newest_header` polls per call, through the shared probes, and repeats one probe every 200 ms |
| Search for a backend | Three trial connections, then a pause that doubles from 0.5 to 16 s. Two calls for a withheld read |
| Handshake | One attempt in flight per connection slot, whose failure all waiters share. Without a standby, up to five within `connect_timeout` |
| Resend of a transaction | `max_send_count` (8) accepted sends, within the window of 8,192 per endpoint. A refused stream waits 100 ms, doubling to 2 s. In an overload, each resend replaces a new submission |
| Failover after a refusal | `max_refusal_count` (3) distinct endpoints per transaction, and none in an overload. Six for a blocking removal |
| Overdue check | One in flight per endpoint: four per R while they find nothing, or else twice the last losses, up to 128. One transaction is copied every R to 4 R |
| After a copy | One copy to the acceptor per refusal. One call of at most 1,024 per tick and endpoint to spread a stream |
| Fee check | 64 transactions per stream, every 75 to 300 ms, for 2 R, and none in an overload |
| Lookup of an omitted confirmation | 64 at a time, for T |
| Expiry scan | One task per set of endpoints, 200 ms between scans, 20 downloads at a time, each list once, until `expiry_timeout` |
| Links and block proofs | One fetch per endpoint at a time, for 16 T and the round trips that it needs. After `RateLimited`, at the node's `retryAfterMs` |
| Stream | One subscription at a time. After each round of all endpoints, a pause of 200 ms to 5 s, until `stream_timeout` |
| Height at a time; validator history; validator change | One read per 100 ms for 16 s; per 100 ms until the endpoints have answered; per 200 ms for `change_timeout` |
