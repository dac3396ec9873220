# Followers

**Problem.** Clients connected to validators, whose two cores serve consensus. Two million users need nodes that serve
verified data and cannot slow a vote.

All runs: one 32-core virtual machine shared with other builds, loopback, 4 validators with emulated regions, 2 million
accounts, 20,000 offered tx/s. The timings are noisy.

## Where the blocks come from

| Option | Verdict |
|---|---|
| The engine without a key, in the mesh | Not built. It would receive gossip, verify every signature, and open the mesh to strangers |
| Polling `getBlock` | Not built. It adds a poll interval, base64 and a receipt tree per request on the validator |
| A feed that pushes certificates; the follower then requests the body | Kept as the fallback |
| The feed also pushes the body when the upstream begins to execute it | Chosen |

Commit time minus the upstream validator's, over the same 459 blocks:

| Follower | p50, ms | p90 | p99 |
|---|---|---|---|
| Pushed bodies | 4.8 | 15.0 | 39.6 |
| Pushed bodies, second hop | 6.1 | 21.5 | 58.9 |
| Certificates only | 31.6 | 73.1 | 154.2 |

The last row ran behind a Python relay that removed `PushBodies`, so it includes that relay's copy of each block. On a
real link the fallback also costs a round trip. A second hop adds only 1.3 ms at the median because a node publishes a job
before it performs it. All 527 blocks arrived by push, and no overlay was discarded.

Confirmation p50 / p99 in ms, in alternating 9 s runs with one endpoint. The differences are within the noise, and all
180,000 transactions of each run were confirmed with no resend by a follower.

| Endpoint | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Validator | 365 / 576 | 419 / 652 | 384 / 491 |
| Follower | 421 / 675 | 438 / 705 | 365 / 488 |
| Follower of a follower | 380 / 580 | 427 / 590 | 368 / 496 |

The first follower used 44.5 CPU seconds in all. Less 0.15 cores for following, that is about 30 µs for each of the
1,080,000 transactions that it forwarded. It sent its own follower 409 MB in 90 s.

A pushed body carries no proposer signature: checking one needs the election state, and would not stop a lying proposer.
The follower instead bounds the waste to two executions per height and changes its source.

The feed is off by default because it is an open port that costs an upload per follower. `archive` is off by default
because its catch-up grows with the chain.

## Sync

The first follower had its own asynchronous loop for blocks, snapshots and the backfill, which only tests on real processes reached. A restore
of 134 chunks and 512 blocks took 10.8 s, nearly all of it the history at the feed's 48 MB/s.

| Option, once the engine was split | Verdict |
|---|---|
| `Engine` with a key outside the set | Its peers are indexed by the validator set, and it would keep a replay set of 2.4 million nonces that a follower never reads |
| `Sync` generic over a trait for its peers | Not built. Four rules differ, which is less than the trait |
| **A second composition, `Follower`, of the same `Context`, `BlockPipeline` and `Sync`, with a role** | Chosen |

The sessions still verify signatures and fetch change proofs, as a validator's network thread does. All else runs in a seeded test with the
real workers, six kinds of faulty upstream and power losses. What the merge and that test found:

- A pushed body with an unknown rules version stopped the follower, although nothing had certified it.
- Dropping the hedged requests looked harmless, since a validator has none. But a follower asks only upstreams that have proven a height, so one
  that sends certificates first and no blocks got a third of the requests, and kept it 1.5 s behind for ever. The hedge is back.
- Chunks now come from every upstream. The chunk count is not certified, so an invalid chunk convicts only a sender that offered the manifest.

## Forwarding

An unanswered batch is reported as pending and not as refused, because it may commit and a refusal invites a second
payment. A duplicate of a transaction in delivery is acknowledged and not sent again, which ends the loop between two
followers that list each other.

## The serving bottleneck

With the validator's default of one RPC thread, a follower left its second core idle. A profile was flat: 54% of that
thread in the kernel, and no function of ours above 2%. The default is now one thread per core. Three alternating runs on
2 pinned cores, with 10,000 connections:

| RPC threads | Reads/s achieved of 20,000, beside 10,000 account streams | Fan-out p50 of 10,000 block streams, ms |
|---|---|---|
| 1 | 1,862; 12,354; 13,926 | 175; 186; 181 |
| 2 | 19,994; 19,992; 19,695 | 105; 92; 101 |

An idle account stream still receives a certificate every 2 s.

## Past saturation

On a busy machine, a follower that served 20,000 reads/s served 6,000 of 40,000 and 3,600 of 80,000. Each socket poll of
Tokio took up to 1,024 events, so every response queued behind thousands of new calls. Calls timed out after 1.5 s, each
timeout closed a connection, and the handshakes and new subscriptions timed out too.

The obvious fix, a refusal in the handler, cannot work by itself: in the profile the proof and its encoding are about a
tenth of a read, and the rest is the socket, the WebSocket and four tasks. Three changes went in:

1. A poll takes 16 events. The excess stays in the kernel, where the calls of a connection merge.
2. A socket pair measures the wait, and a refusal has a retry hint. The library sends no call of that method until then.
3. A timeout no longer closes a connection on which bytes still arrive. It pauses the method.

Single runs at 40,000 reads/s and a load average of 40 to 60, which are very noisy, and before the third change:

| Build | Answered per s | Confirmed through the follower |
|---|---|---|
| Before | 6,000 | Not measured |
| New server, with a client that ignores the hint | 6,000 | 24% |
| Hints obeyed, 1,024 events | 14,500 | 25% |
| Hints obeyed, 16 events | 23,600 | 89% |

That build still collapsed in two other runs, at 20,000 and 80,000, with reconnections, which led to the third change. It was
not measured alone. All three, in alternating runs on an idle machine, at 80,000 reads/s or twice the peak:

| Build | Answered per s | Timed out or not sent, of 640,000 | Confirmed, of 800 | Confirm p50, ms | Fan-out p50, ms |
|---|---|---|---|---|---|
| Before | 37,900; 42,600; 45,700 | 285,000; 256,000; 244,000 | 506, 483, 374 | 2,240; 4,610; none | 445, 687, 551 |
| After | 45,900; 42,600; 41,900 | 14,000; 135,000; 33,000 | 800 each | 366, 846, 333 | 148, 593, 290 |

On that machine the old build kept its rate for the 8 s, and lost the confirmations. With 100 connections and 150,000 reads/s,
both builds answered 94,000 to 105,000 a second and refused none. The remaining timeouts are probably from the onset, since
three late probes take over a second. Nothing was run again behind 100 validators.
