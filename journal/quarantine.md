# Quarantine, and gossip under overload

## Problem

On 100 two-core machines at 20,000 tx/s, 33 `mixed` liars left 58% of the load confirmed, with gaps of up to 9.6 s. The
simulator, which has no CPU cost, gave a p99 of 1.6 s. The validators received four times the healthy number of frames,
5.8 million invalid messages and 1.5 million gossip pulls.

In the second half a block took 4 to 6 s, which looked like a state that outlasts the overload. It was probably not one.
With seed 0, the default, heights 150 to 155, where it began, draw `forged-flood` with `withheld-votes`, and a draw lasts
six heights however slow they are. The blocks were rebuilt in 180 to 360 ms, but the last honest prevote, which every
quorum then needs, came 360 to 680 ms after the median one. The quota charged a forged signature like a valid one,
although it makes its whole batch be verified again singly. No profile confirmed that this was the delay.

## Options

| Option | Verdict |
|---|---|
| Disconnect a provably faulty peer | Chosen. The mesh already drops removed validators, and every role already avoids an unreachable peer |
| Stop reading it, but keep its valid votes | Not built. It would keep the faster quorum, but a vote cannot be read without the flood around it |
| Ignore its votes when others relay them | Rejected. An honest validator may have changed its round on them |
| Treat any invalid message as proof | Rejected. Peers in different epochs send each other such messages, and a liar can have an honest relay send one |
| Treat an altered gossip batch as proof | Rejected. Batches are unsigned, so the origin may be the liar |
| A frame quota on the bulk channel | Not built. A share of half a core is 50 frames a second per peer, which a busy honest origin needs; a looser one bounds nothing |

## Results

`jonquil-chaos measure --validators 100 --seconds 40 --warm-up-seconds 20 --honest-endpoints --block-interval 170ms`, one
seed. Cells are p50 / p99 in ms for the whole run, then frames per honest validator and second.

| Step, each on top of the last | `mixed` | `split-brain` | `hidden-commit` |
|---|---|---|---|
| No quarantine | 511 / 1,701, 1,457 | 1,051 / 1,828, 891 | 566 / 858, 1,199 |
| Quarantine | 573 / 916, 603 | 598 / 1,313, 799 | 555 / 733, 525 |
| Two proposals end the waits of their round | | 569 / 1,041, 675 | |
| A quarantined validator counts as nil | 556 / 805, 665 | 571 / 1,045, 679 | |

The median can rise, because each quorum now needs the most distant honest validator. `mixed` is caught within a few draws,
so its figure now says little about the lies that nobody can prove. `corrupting-relay` is one: 540 / 882, 1,237 frames.

`scenario byzantine` with 13 processes at 3,000 tx/s for 20 s, alternating, on a heavily loaded machine: p99 was 3,300,
1,550 and 1,410 ms before, and 1,210, 1,300 and 1,470 ms after. At this size the floods are cheap, so it shows only that
the mechanism works. One earlier run had a gap of 2.7 s as the liars were disconnected, in which the nodes refused 3% of
the load. It did not recur in five runs, and its cause is unknown.

An invalid message is now charged ten times, for the forged messages that are never proven. Only a unit test covers that.

## Late batches

A short processor makes batches late, each late batch is pulled by a whole group, and those frames take more processor time.
The limit on redundant replies was per origin, so 100 origins multiplied it, and it replaced each pull with a report.
Receivers now count redundant pulls over all origins. In the gossip test with 100 origins and five of six relays 150 ms
late, pulls fell from 636 to 67 per validator and second, and frames from 2,887 to 575, at the same p99. Liars can trigger
this state by being late; a batch that they then drop is pulled after 320 ms instead of 65 ms.

## What failed

- Counting every gap that a relay filled after the first pull as a late batch. Forged sequence numbers create such gaps, and
  1,185 of 297,000 deliveries were lost. Only a batch that really arrives twice counts.
- The first version labelled an invalid message with the epoch that the verifier knew at the end of its batch. A lagging
  node could then quarantine an honest peer after a set change. The simulator shares one verifier among its nodes, and so
  cannot find such a defect.

## On 100 machines

At 20,000 tx/s, `mixed` went from 58% confirmed to 99.6%, and `split-brain` from a confirm p99 of 2,320 ms to 876. The build
also had the congestion signal, so the gains were not separated.
Before both, `censoring-proposal` had a p99 of 1,660 ms and `dropped-submissions` 1,730; afterwards 1,670 and 776. Neither is
quarantined, and each is one run, so the second difference may be noise.
