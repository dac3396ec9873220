# Bounded recovery between validators

Times are ms. *Simulated* is `jonquil-chaos measure`, which models no CPU time; one run per cell unless a seed is named.

## Problem

400 validators stalled for good on a cluster, once without a fault and once after 133 were killed. A stalled validator repeated its votes and its status
to everyone every 300 ms, so its traffic grew with the set exactly when something was late. With an inbound packet limit in the simulator, both stalls
reproduce (`--validators 400 --block-interval 80ms --rate 100`; a healthy validator receives 3,700 packets/s):

| Options | Before | After |
|---|---|---|
| `--packet-rate 7000 --quorum-pause 4,5.5` | No commit from second 4 to 16; 10,000 packets/s; the median queue grows to 4.9 s | 12 blocks in second 7, which is the normal rate 0.5 s after the pause; queues below 64 ms |
| `--slow-validators 300 --slow-packet-rate 4500 --slow-pause 2.5,7 --kill-at 5` | No commit from second 6 to 17; 6,000 packets/s; that validator's queue grows to 8.7 s | The first commit within 2 s of the pause's end, and the normal rate 5 s after it. Seven rounds of dead proposers fail meanwhile |

`crates/chaos/tests/recovery.rs` has both with 151 validators, where the earlier engine stalls too. It counts the blocks of the chain, not of its last validator.

## Design

- **Pull instead of repeat.** A step that lacks votes sends a bitmap to one member per group concerned.
- **One budget,** `RecoveryBudget`. Gossip runs on another thread, so it owns a fixed share. That also keeps a Byzantine peer that claims to be ahead from starving pulls.
- **Heartbeats rotate.** The own group gets each; others take turns. The longer gap does not delay detection, because a peer that has missed a round's votes keeps the
  700 ms. Only while no round ends does a peer of another group get longer: 3.9 s at 400.
- **Above 150 validators nothing goes from all to all:** nil votes, later rounds and proposer heartbeats use relays. Up to 150 they stay direct, which is a bounded cost and one hop faster.
- **The relay timeout follows the relays' lateness,** and more relays need evidence that congestion cannot produce.

## What failed

| Attempt | Result |
|---|---|
| Everyone asks the missing voter itself | With an exact quorum, 266 validators asked the one slow member. Its queue stayed at 420 ms, and one block committed in 5 s. Now only its group asks it |
| Certificates that cross between groups *replace* the extra relays | Far worse against Byzantine relays (table below). A backup's copy is one link later, commits are in order, and with combined votes a group's own votes have no backup at all. An earlier prototype had gained from this, but its relays still forwarded certificates, and its simulator charged for the extra frames |
| A fixed relay timeout of 250 ms | Enough at 400 and 80 ms. With 151 validators at 200 ms and 1,900 packets/s, where the budget is half of the limit, each slow step bypassed its relays, and the chain stayed at one block a second. With the timeout from the measured lateness it has five again 3 s after the pause. Single validators still trail by five blocks 7 s after it |
| One bucket with two priorities | The lower one starves whenever a Byzantine peer claims to be ahead |
| Two packets of the budget for a first pull | With 5% loss at 100 validators, pulls waited until their batches had committed |
| A pull that waits for the budget keeps its gap | Forged gaps then outlived their 4 s. Waiting now counts as an attempt |

Signed heartbeats through relays were not built: two Byzantine relays in a row would make a live peer unreachable.

## Failure detection and Byzantine relays

`--rate 200 --seconds 8 --warm-up-seconds 3`, with 40 ms blocks at 100 validators and 50 ms at 160. Cells are latency p50 / p99, and the longest commit gap.
`dropping-relay` and `withheld-votes` now also drop combined votes and certificates, in all columns.

| Validators, fault | Before | Backups only | Backups and extra relays |
|---|---|---|---|
| 100, none | 270 / 353, 96 | 268 / 352, 93 | |
| 100, `dropping-relay` | 331 / 478, 118 | 375 / 532, 135 | 320 / 444, 115 |
| 100, `withheld-votes` | 347 / 517, 98 | 423 / 1,275, 1,159 | 348 / 517, 149 |
| 160, `dropping-relay` | 328 / 502, 148 | 537 / 817, 319 | 328 / 490, 153 |
| 160, `withheld-votes` | 398 / 2,388, 193 | 881 / 3,670, 1,106 | 424 / 2,607, 235 |
| 100, `proposer-freeze` | 274 / 641, 434 | 273 / 637, 444 | |
| 160, `proposer-freeze` | 280 / 577, 431 | | 283 / 687, 495 |
| 100, outage of `f` with us-east | 408 / 978, 471 | 458 / 1,001, 519 | 377 / 1,000, 470 |
| 160, the same | 408 / 1,001, 505 | | 465 / 1,001, 593 |

The last column includes the [region skip](region-skip.md), and precedes the adaptive timeout. Its evidence for more relays needed three later heights and 400 ms, which
are now one and 300. **At 160 validators a failed round took 60 to 90 ms longer than before.** The hops of its votes through two relays are the likely cause, which is not isolated.

## 400 real validators

The first run on 100 machines collapsed as the load began; so did the earlier release there, already while idle. The new metrics showed two causes that no simulation had:

- **Extra relays without a fault.** Relays that were late at the start passed the evidence at 98% of the validators. Six on both sides of each pair of groups gave
  1,200 relay frames a second instead of 170, and about 4.8 MB/s per idle validator. A large set now needs two steps, 800 ms and no sign of a queue, adds relays only in the signer's
  group, and at first for `8 W` heights.
- **The budget counted pulls, not bytes.** The stall had 49 pulls and 5.2 MB a second per validator, with 141 duplicate batches. Replies now count by size.

**That weakens the defence in large sets.** At 160 validators, `dropping-relay` gives 394 / 699 and `withheld-votes` 607 / 3,002 with a gap of 2,085, against the
table above. `proposer-freeze` gives 281 / 655, 469, and the outage 371 / 996, 687 with one failed round instead of seven. Six relays on both sides after a *repeated* report would restore
the steady state, once a cluster has shown that the evidence is no longer false.

A second run, on ideal links, was healthy for 27 s with 175 relay frames a second. After 133 kills it did not stall, but commits took about 1.3 s, and 35% was refused.

A model reviewer found three ways to starve the budget, all fixed: a replayed certificate of nil precommits, an unlimited debt, and one origin's large reply.

## The bound of each retry

*Budget* is the 600 packets/s of consensus or the 300 of gossip, each with a burst of 0.5 s and a debt of at most 1 s. It counts payload packets, without parity and acknowledgements.

| What | Bound per validator |
|---|---|
| Status | Every 300 ms without a vote: 24 + 76 recipients, or 24 + 40 in a large set. Charged, never refused. To all on a connection and when shedding starts or ends |
| Proposer heartbeat | Every 60 ms, by at most `W + 2` validators: to at most 149 peers, or to the own group and two relays per group. A relay forwards one per proposer and 180 ms. Not charged |
| Vote request | After the relay timeout, then 100 doubling to 400 ms: one per group and one more. Budget, with the reply |
| Catch-up request | Three peers per 100 ms. Budget, with a certificate each. The answer has at most two certificates, or one and `f + 1` votes |
| Answers to both | 20 a second per requester |
| Bypass of relays | Once per own vote: at most 149 frames, or 24 and two per group. Charged, never refused |
| Certificate to backups | Three per relay and step. A backup forwards within the budget |
| Relay failure report | One broadcast per `2 W` heights, and none while the extra relays last. Budget. They triple the relay frames for `64 W` heights, in a large set at first for `8 W` |
| Prevote certificate | Once per round and nil voter, in a large set by about eight senders. To the next proposer by about eight beyond `f` |
| Commit certificate to the next proposer | About eight senders per height |
| Votes for a peer without a link | One request per intermediary and second, within the budget. An intermediary forwards 1,000 votes a second |
| Own votes on a new connection | One frame |
| Delay probe | One per 50 ms. Those to returning peers take a quarter of the available budget |
| Gossip pull | Budget: one packet, and two more for each retry. A reply beyond half of the committed bytes takes up to 30 packets, and a larger one pauses its origin for 4 s. Five a second per origin, nine per gap. Replies: four per batch and peer, 16 MB/s in all |
| Trailing batches | Three through relays, and one direct frame per peer within the budget |
| Gossip backup; detour | A quarter of the bytes; two copies per unreachable group of up to three, within the relay's quota |
| Announcement pull | One outstanding per block; each voter once, or with a timeout that grows eightfold for a certified block |
| Repair | Nine peers per fragment and pass, passes 100 ms apart with a backoff. Serving: 16 MB/s per requester, 48 MB/s in all |
| Block and chunk requests | One per 5 ms and peer, in a window of what is answered in 750 ms, at most 256. Timeouts of 1.5 to 30 s |
| Change proofs | One page per peer and 200 ms |
| Evidence | One broadcast per quarantine |
| Speed report | 50 frames a second |
| Read probe | 1,000 frames a second, only while a call waits |
| Transport | A status, heartbeat or request replaces its overdue predecessor in the send queue, and is not resent over TCP. Any other datagram frame is resent once |

These still grow with the set, though only at a validator that starts or restores:

| What | Bound |
|---|---|
| Handshake challenge | Every 300 ms to each peer that has not answered. The answer holds a certificate |
| Manifest collection, tip check and decision poll | All or over `2 f` peers per attempt, with timeouts of 0.4, 5 and 10 s |

## Open

- Consensus packets do not precede bulk ones in the host's outbound queue.
- With over 150 validators in groups of one, every validator still asks the slowest voter itself.
- A group member that forges gaps, or many Byzantine origins, can use up the gossip budget. Repair then covers the missing batches.
- A validator without a link to a proposer is left out of that proposer's certificates.
