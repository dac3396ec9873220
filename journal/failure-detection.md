# Detecting failed proposers

## Problem

A frozen proposer cost the whole propose timeout: 300 ms from the commit of its parent, so about 460 ms from when its proposal was due.
Each restart of a rolling upgrade also failed a round. Times below are ms. *Real* runs have 16 validators at 20,000 tx/s on emulated links with 0.1% loss,
on one shared 32-core machine, with data directories in memory. They are single runs of 24 to 50 s. *Simulated* runs are `measure --validators 16 --seconds 40 --rate 200`.

## Options

| Option | Verdict |
|---|---|
| A shorter propose timeout, from the measured lateness of proposals | Not built. A proposer that waits for its parent, its fee check or its disk is late but alive, and a failed round suspends it. A Byzantine parent could cause that |
| A lower `silence_timeout` | Not built. It also decides whether the chain is stalled, and needs faster heartbeats between all pairs |
| **Heartbeats of the upcoming proposers, and a timeout on their silence** | Built. It changes no voting rule |
| Nil prevotes above the next height | Not built. It would overlap the failed turns of a silent site, but needs a new safety argument |
| The next round's proposer proposes together with its nil prevote | Not built. It should save about 60. But a proposer that hides its block from that one validator could make it waste its round, and so get it suspended |

The timeout is twice the longest recent gap between the messages of validators that owe such heartbeats. The gaps of all of them are pooled, because a busy host stalls
its processes at random, and one peer yields too few samples. The gaps of other validators are useless: they stop voting whenever the chain waits.
A pause of the own process restarts the wait, since a stalled machine would otherwise make all its validators time out together.

## Results

| Each change alone, at 80 ms blocks | Before | After |
|---|---|---|
| Silence timeout, simulated `proposer-freeze`: p99; longest gap | 732; 554 | 571; 430 |
| The same, real: worst window; longest gap | 971; 609 | 766; 447 |
| Silence timeout, simulated outage of `f`: p99 of the run; longest gap | 831; 640 | 736; 565 |
| The same, real `site-outage`: worst window at the onset; later; longest gap | 1,147; 590; 518 | Below 1,180; 1,180; 880 |
| Cost, simulated and healthy: frames per second; p99 | 557; 399 | 636; 400 |
| Giving up turns, real `rolling-restart`: failed rounds per restart under load; worst window | 11 of 9; 627 | 0 of 5; 504, with aligned gossip |

A silent site gains little, because its later turns already cost no timeout. Each still fails a round: four to six in all. The 1,180 came from one round that failed
when the site resumed. Its cause is not isolated.

With 40 ms blocks, runs of five turns and all changes, the result depends on spare CPU time. The links delivered 11 to 12% of the packets over 2 ms late with the release build, and 14 to 21% with debug assertions.

| Worst window | Release build | Debug assertions, busier machine |
|---|---|---|
| `site-outage`: onset; later; longest gap | 1,147; 713; 496 | 2,212; 758; 588 |
| `spread-outage`, with runs of two | | 1,130; 803; 716 |
| `proposer-freeze`, whose simulated p99 is 530 | 758 | 971, and 1,098 with runs of two |
| `slow-validators`, which was 582 at 80 ms | 606 | 1,180, with three failed rounds |
| `rolling-restart`, of which 5 restarts were under load | | 516, with no failed round |

## At 100 validators

On 100 machines, us-east was frozen under 20,000 tx/s. That missed the limits: the p99 of the first second was 6,357, 1,325 of 720,000 transactions were refused and 592 expired, and later
seconds had 700 to 1,500. The chain failed six rounds, with a longest gap of 849. The excess was at the clients of us-east, whose submissions took up to 2.1 s to be accepted elsewhere;
the slowest transaction of any other region took 1,503. The client's failover is unchanged, and its part in this is not isolated.

Longer runs make an outage dearer: consecutive dead turns fail one after another, at 450 to 600 each. One validator then proposed three of those heights in a row, because the retries of neighbouring heights find the same turn.

In `predict` with 100 validators on two cores, 33 of them frozen at random, none of 200,000 transactions was refused. The worst window was 1,974, and the longest gap 1,215.
Each of the 67 others fell back from its vote relays once on average, which takes 300. Relays that avoid a silent peer before `silence_timeout` are the next step. 400 validators were not run.

## Busy, healthy networks

| Network | Failed rounds before | After |
|---|---|---|
| Simulated `busy-hosts`, `clock-skew` and `route-change` | 0 | 0 |
| Two clusters of 7 per build, side by side for 90 s, at a load average of 35 | 0 | 0 |
| The same with all 28 validators on two shared cores | 0 | 0 |
| For 120 s at a load average above 75, with a propose-to-commit p99 of 2 to 3 s | 1 | 2 |

The last row does not show which timeout expired. A simulated one-way partition fails four rounds at its onset and none later, but its p99 stays at 808, because half of the validators repair every block.

## What failed

- The first heartbeat was the existing `Status`. That travels over TCP, where one lost packet looks like a silence, and a validator that is one block behind answers it with a catch-up request. It is now an empty datagram.
- `fivefold_overload_keeps_the_goodput` failed with both forms, at 1.06 and 0.78 of the capacity, against 0.91 without heartbeats. Over four seeds the goodput was 8,236 tx/s without and 8,160 with them.
  The test now applies its limits to that mean, and so bounds no single run. In the worst seed, one slow host of four executes up to 2.9 s late.
- One failed round per freeze was a wrong guess: three freezes failed five. A suspension takes effect a window later, so a validator can have another turn before that.

## Catching up from distant peers

One of four validators was paused for 35 s at 20,000 tx/s, with all peers at least 145 ms away and 0.1% loss. It needed about 2 s to reconnect and reach its speed, and then gained
57 blocks a second, four times the chain's rate. With those 2 s it is 3.3 times. All 1,120,000 transactions were confirmed, although all entered at one validator.

An earlier form of that experiment had confirmed 5 to 16%, for two reasons. With `--followers`, the load goes only to the followers, and the experiment paused its only one.
And the follower sent with CUBIC, because only the upstream's side of the feed selected BBR, so its goodput fell to 2,000 tx/s. With BBR on both sides and no pause of the follower,
it confirmed 88% of 20,000 tx/s, and refused almost all the rest. No test covers that selection.
