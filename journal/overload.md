# Admission under overload

**Problem.** Every validator verifies every transaction, but each admits only its own. The old rule refused whole calls
when most origins' gossip was 300 ms late, which uneven ingress never triggers. At 150,000 tx/s offered, four validators
accepted nearly everything, verified it twice (gossip and repair), and took over 10 s to confirm.

Figures are from four validators pinned to two cores each, with emulated latency and `transaction_verifier = "zebra"`, on
a shared 32-core machine. Its load average was 25-90, and the other work was not kept off those cores. Nothing here was
run on more than four validators, except the model.

The sections up to [A standing limit](#a-standing-limit) describe the throttle that [credit](transaction-path.md) has replaced. That section describes an
earlier replacement, which is commit `4d075c0` and was reverted.

## Design

These alternatives were rejected by reasoning, not measured:

- **Refuse above a threshold.** Other origins' admissions arrive 100 ms late, and 100 ms at five times the capacity is
  half a second of backlog on every cycle. So the threshold only starts a rate controller.
- **Compare the backlog with recent throughput.** An idle or just restarted chain has none. The capacity is the block
  limit divided by the median commit gap.
- **A fair share as a number.** It depends on how many accounts are active. A bucket in which a heavier account needs a
  higher fill finds the cut-off by itself.
- **Count an account's offers.** Forged transactions would then use up a victim's share. Only new, valid ones count.
- **Ask the mempool whether a resend is pending.** That is a round trip through the engine thread. A table of verified
  IDs also removes the second check of a transaction that arrives by both gossip and repair.

The controller is tested on virtual time with 4 and 40 nodes, even and uneven ingress, and either bottleneck
(`crates/node/src/admission/tests.rs`): at five times the capacity, goodput is 85-105% of it, and bursts and a 1.9 s
outage cause no refusal.

## Measurements

150,000 tx/s for 10 s, about three times the capacity. The first 2 s are left out. Latencies are p50 / p99 in ms, from
the scheduled time. Each build used its own load driver.

| Build | Load average | Confirmed per s | Unresolved | Accepted | Cancel | Refusal | Gap | Repaired |
|---|---|---|---|---|---|---|---|---|
| Before | 81, 87 | 41,000; 43,000 | 501,000; 327,000 | | | | 426 / 1,470; 423 / 1,017 | 756,000; 865,000 |
| After, alternating with it | 81, 85 | 58,000; 55,000 | 0 | 2,580 / 4,380; 1,720 / 3,140 | 2,740 / 4,180; 1,290 / 2,610 | 1,720 / 3,330; 887 / 2,420 | 250 / 452; 230 / 766 | 173,000; 201,000 |
| After | 50, 33 | 52,000; 55,000 | 0 | 605 / 1,040; 611 / 1,010 | 572 / 997; 596 / 997 | 131 / 572; 156 / 588 | 206 / 320; 208 / 344 | 15,000; 40,000 |

In the first two rows the driver itself was late (p99 11-15 s and 2-3 s), so only the last row shows the nodes' latency.
There 16-17% of the cancels were refused, against 63% of all transactions. The report does not say whose they were.

| Two of four validators suspended | Result |
|---|---|
| 1.5 s, at 20,000 and 50,000 tx/s, default verifier, four runs | 0 to 19,848 refusals, all `ChainStalled`; none by the throttle |
| 7 s, at 30,000 tx/s, one run | Transactions sent 5 s after the end confirmed in 493 / 668 ms; 35,000 of the stall were unresolved when the run ended |

## What failed

- **The throttle alone made it worse** on one core per validator at 100,000 tx/s: 14,000-15,000 confirmed per second,
  against 23,000 before. The RPC thread could not read the offered load, calls timed out, and each timeout closed a
  connection and resent all of it. With the client's send window and cheaper refusals, 31,000.
- **Cache hits counted as verification speed,** so a node that repair was carrying looked fast.
- **A floor from the served rate of origins** stayed high while a backlog drained, and in the model delayed the response
  to uneven ingress by 3 s. It now uses the lower of the arrival and the service rate.

## Open

- The first second of a sudden overload is slower: p99 1.3-2.2 s. A step cannot be told from a burst for 100 ms or more.
- A refusal still costs about 8 µs of JSON, WebSocket and hashing, which the goodput pays for.
- A node that is slower than the rest throttles only its own clients, and repairs what it has not verified.
- One run at 30,000 tx/s, on a busy machine, refused 9,000 transactions in its second second. The cause was not found.
- `jonquil-chaos scenario overload` with 300,000 tx/s, at load average 50-95, missed its 1 s answer limit (1.4 s).
- **An order that sweeps 50,000 of a million resting orders broke the 400 ms gap:** 374-570 ms over eight sweeps. The
  million orders alone do not: the longest gap of a second was 220-320 ms. [batches-and-events.md](batches-and-events.md#work-limits) has the later figures.

## Cancels at the onset

`jonquil load --surge-rate` showed that more than 1% of the cancels of light accounts were refused. The model showed why,
once its test covered the first seconds: the limit falls far below the demand for cancels while the first backlog drains.
A second bucket now reserves 35% of the capacity for them. A single bucket with a faster lower part lost tokens at the
boundary, and goodput fell to 16%.

The model with 100 nodes and the built-in ingress showed two more faults. The fixed floor of 100 tx/s per node could exceed
the capacity, and the floors of a quarter of the busiest rate admitted nearly everything at the onset. Both now scale with
the validator count, which took the backlog of the worst second from 0.95 s of work to 0.5 s.

200,000 tx/s for 10 s, about four times the capacity, with `scripts/benchmark-pinned --cores 2` on an otherwise idle machine
without AVX-512 IFMA. Runs alternate. The later build also selects the faster verifier.

| Build | Confirmed per s | Fair cancel p99, ms | Longest time to accept or refuse, ms | Gap p99, ms | Recovery, s |
|---|---|---|---|---|---|
| Before | 35,000; 38,000; 37,000 | Over 1% refused in each | 899, 733, 673 | 507, 420, 421 | 1, 1, 1 |
| After | 50,000; 50,000; 49,000 | 1,700; 1,530; over 1% refused | 728, 718, 930 | 494, 479, 513 | 1, 1, 1 |

**The goals of 1 s for cancels and 400 ms for the gap are missed.** The confirm p99 is worst in the first second of the
surge, 1.7-1.9 s. The likely cause of the gap is a block with submissions that only its proposer has verified, which the
others repair. With four validators a proposer's own submissions are up to 40% of its block.

## At 100 validators

125,000 tx/s for 10 s on two cores. A lower target for the verification thread's utilization was expected to leave CPU time
for blocks. It changed nothing, so the damage is probably done in the first second, before the throttle acts.

| Target utilization | Confirmed per s | Gap p99, ms | Median cancel, ms | Recovery |
|---|---|---|---|---|
| 0.95, kept | 42,000 | 1,430 | 2,070 | 8 s |
| 0.75 | 41,600 | 1,720 | 2,500 | 8 s |
| 0.6 | 43,400 | 1,810 | 2,660 | None in 20 s |

Before the congestion signal of gossip, a surge of 200,000 tx/s gave a gap p99 of 2,110 ms and a median cancel of 5,140 ms, with
28,831 submissions unresolved and no recovery in the remaining 15 s.

## A standing limit

In the surge at 100 validators the nodes admitted 117,000, 72,000 and 50,000 transactions in the first three seconds. At a steady
40,000 tx/s the gap p99 was 1,110 ms too, so the onset was not the only fault. These causes are inferred, not isolated:

- The trigger and the rate both read gossip, which was congested: 107,000 gaps in it were skipped.
- Each node steered the shared total towards its own speed, so the fastest hosts set the rate, and clients retried there.
- The reserve was 35% of the speed of verification, on top of the limit.

A limit from the cost per transaction alone cannot work: a validator uses 0.67 cores at 20,000 tx/s both where it holds
25,000 and where it holds 80,000. So the standing limit also uses the proven rate and the validator count; that term is fitted
to two network sizes. It only starts the throttle, and the commit gaps then set the rate. A window on a node's own unconfirmed
transactions was not built, because transactions that never commit would fill it. `model_tests.rs` has up to 100 nodes, late
and limited gossip, and unequal speeds.

`scripts/benchmark-pinned --validators 24 --cores 1 --rate 20000 --surge-rate 125000`, for 10 s on an idle 32-core AMD EPYC. Each
pair of rows alternated. Times are ms. The parts of the change were not measured separately.

| Build | Gap p99 | Accepted p50 | Accepted p99 | Fair cancel p50 | Longest decision | Unresolved |
|---|---|---|---|---|---|---|
| Before | 1,080; 1,200; 1,630 | 2,150; 1,190; 1,300 | 5,890; 2,250; 2,970 | 1,460; 1,020; 1,250 | None; 7,176; none | 446, 0, 1 |
| First version | 828, 463, 398 | 469, 526, 483 | 1,960; 1,750; 1,590 | 454, 507, 465 | 1,120; 858; 939 | 0 |
| Before | 1,040; 1,470; 1,310 | 1,300; 1,860; 1,650 | 3,410; 4,330; 4,140 | 1,160; 1,390; 1,200 | 15,263; none; none | 0, 4, 2 |
| Second version | 437, 472, 381 | 591, 586, 570 | 1,720; 1,710; 1,830 | 566, 557, 553 | 1,163; 1,472; 1,231 | 0 |

Before the surge the confirm p99 was 600 to 617 with no refusal, against 611, 616 and one run with 5,659 refusals. The first version
took the slow blocks of the onset for a verdict on the rate, and four validators then needed 6 s to regain theirs. The second
waits 1.5 s, and ranks cancels before post-only orders.

**Over 1% of the fair cancels are still not confirmed, in every run of every build,** in the first two seconds and in some later ones. The
gap misses 400 ms in two runs of three. Nothing here was run at 100 validators.

| Four validators on two cores each | Before | Second version |
|---|---|---|
| Confirmed per s of 120,000 offered | 50,300; 50,000; 45,700 | 47,700; 45,700; 44,500 |
| Gap p99 then | 275, 287, 263 | 318, 393, 342 |
| Refused at 35,000 tx/s from idle | 0 | 0 |
| Refused at 20,000 tx/s, with every process suspended for 0.4, 0.4 and 1 s | 0 | 0 |
| The same at a load average of 70, with the driver 3 to 5 s late | 3,012; 0 | 61,488; 3,342 |

So a small saturated network loses about 6%, because the rate oscillates, and a starved machine refuses more. The pauses did not
reproduce the 3,975 refusals of one 400 s run at 20,000 tx/s, whose cause remains unknown.

### Why it was reverted

At 100 validators it refused ordinary load. These runs of 27 to 32 s at 20,000 tx/s were on the same machines, the old throttle last.

| | With the standing limit | Without |
|---|---|---|
| Healthy: refused to the client | 0, 0, 395 | 0 |
| Healthy: refused by a node, mostly accepted by the next | 31,946; 6,160; 19,869 | 54 |
| 33 validators frozen: refused to the client | 6,927 (1.3%, until the end of the run), 0, 0 | 0, 0 |

Probably the start of a load or the resends at an outage start the throttle. An outage then makes every gap slow, which holds each node
at its earlier rate, while the surviving nodes have to take the dead ones' share too. Refusing a sustainable load is worse than slow blocks
in a fivefold surge, whose target was missed either way. The surge itself was not run at 100. A second attempt should start only on a surge that
lasts, and must not read the gaps of an outage as overload.
