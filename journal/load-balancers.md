# A client behind a load balancer

**Found by** a model reviewer, from reports against other clients.

**Problem.** A balancer's health check redirects only new connections, and the client closed a socket only after a timeout or a false confirmation. Behind HAProxy, with a follower that had lost its
upstream, 20 of 20 payments were refused, a read returned an old balance, and a stream stayed at height 6. A restart of a backend failed the reads in progress.

## Leaving a backend

| Option | Verdict |
|---|---|
| Document HAProxy's `on-marked-down shutdown-sessions` | It fails the calls in progress, and covers one balancer |
| The node closes its WebSockets while it is unhealthy | Not built. In a stall every node would drop every client, although it must serve reads then |
| The client reconnects after `ChainStalled` | Not built. In a stall it would resend everything again and again, and a balancer with no healthy backend gives it no new connection |
| Open a trial connection, and move only if its node is better | Chosen |

The client compares `getStatus` of both connections. `startedAt` tells whether they reach the same process, so a directly addressed node whose phase changes between the two calls is never replaced.
The claims are unverified, because a newer backend may be in an epoch whose proof the present one lacks. A lying backend can therefore keep a client, whose answers are then still marked as outdated.

A client with one endpoint waits for the search, and repeats the call. One with several fails over at once, and searches in the background with a single trial. In a stall of the whole chain,
the cost falls to three handshakes in 16 to 24 s for a client that keeps calling, and none for an idle one. The 20 payments now all confirm.

## Rolling restarts

The node closes its port, stops reading requests, and closes a WebSocket once every response is written. That needs no new bookkeeping, since a response already holds its request's share of the input
window. The engine stops only afterwards. The client repeats a read whose connection ends. It repeated timed-out reads too at first, which tripled the wait for a silent node; an existing test caught that.

`checks/reproductions/rolling-restart-behind-load-balancer` restarts three followers twice each, under 2,000 tx/s, CLI commands and a Python client. One run each, on a shared machine:

| Build | Balancer | Failed calls |
|---|---|---|
| `da41a81` | HAProxy with `option redispatch 1` | 22 of about 206,000, among them four CLI reads from a node that was still recovering |
| A second handshake after 1 s | HAProxy without it, and no `shutdown_delay` | 4,685 in a run of 30 s |
| Further handshakes after 0.25, 0.5 and 1 s | The same | 0 of about 202,000 |
| The same | HAProxy with `option redispatch 1`; HAProxy with a `shutdown_delay` of 2 s; nginx | 0 each |

The mock balancer of the tests answered 502 at once, and so missed the second row: HAProxy holds a handshake for 3 s while it retries the closed port. The third row is partly luck, since all four attempts
can reach the stopped backend, so the manual asks for one of the settings of the last row. A fixed delay of 250 ms would lower that chance, but send eight connections per client to a node that is slow
because all clients reconnect.

A second run with nginx failed one call. nginx has no health check, so a new CLI process can reach a follower that is still recovering. If that became active during the search, no backend was
better, and the caller got the earlier `NodeBehind`. The call is now repeated in that case too, and a new connection gets a search at once. With 15 restarts and three CLI readers, 5 of 8,358 reads
failed before, and none in three runs afterwards. The three set-ups of the last row passed again.

**Limits.** An answer counts as outdated only beyond `max_block_age`. A read from a frozen backend failed, until [it was repeated](bug-read-ends-at-failed-backend.md). A `sendTransactionAndWait` that needs more than
5 s after the stop got no answer, until [its wait was ended](bug-stopping-node-drops-waiting-call.md).

**Tests.** `load_balancers` in the end-to-end tests of `jonquil-rpc`.

## Five later bugs

| Symptom | Cause | Change |
|---|---|---|
| A book stream began with an outdated snapshot, unmarked | Only reads checked the age | Streams have `get_outdated_header`, which the CLI and Python report |
| A rolling restart failed reads of a client with two balancers | Retries required a single endpoint, but both connections reached one backend | A read whose connection ends is always repeated. Handshakes are repeated once every other endpoint has failed within 3 s |
| Fsyncs of 600 to 800 ms caused recurring stalls | Consecutive writes of the two logs counted as one hung write | [A timer for each log](bug-disk-probe-slows-votes.md): 0 of 437 payments refused, against 21 of 440 |
| Payments waited on a delayed backend that claimed to be active | Nothing started a search | The client times one accepted transaction at a time, and searches if that is unconfirmed after 1 s and two block intervals |
| A restarted follower refused HTTP payments | Its port opened before it was active, and before the balancer had marked it down | The port opens once it is active, or after 3 s: 0 of 6,223 refused, against 14 of 6,684 |

**What failed.**

- Starting the search from the router's probes did nothing, because a route with one endpoint sends none.
- Searching when no block followed a submission missed a backend whose blocks all arrive, but late. The age of a confirmed block would depend on the client's clock.
- The first test of the search timed out, although a trace showed the move to the better backend. The overdue checks had used up `max_send_count` on the old one. A move now allows one more send.
- With the delayed port, a halted follower reported its phase before it answered RPC. The health checks now get the status only once the port is open.
- Delaying the port of validators too hid their status during a recovery, when operators need it.
- Holding the early calls instead was not built: it still refuses them if the start takes longer than the hold, whereas a closed port sends them to another backend.
