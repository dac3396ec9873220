# Capped and lossy links

## Problem

With 200 Mbit/s links and some lost gossip, 100 validators confirmed 94% of 20,000 tx/s. With an MTU of 1,500 and 0.5% loss
they confirmed 70%. The mean upload is only 48 Mbit/s, so the cause had to be bursts or amplification.

The counters of those runs showed both:

| | Healthy, a quarter of a 120 s run | Capped, 30 s | Lossy, 30 s, no idle restart |
|---|---|---|---|
| Published batches | 110,000 | 50,000 | 53,000 |
| Pulls | 1,300 | 337,000 | 695,000 |
| Duplicate batches | 1,000 | 402,000 | 733,000 |
| Relay suspensions | 7 | 4,758 | 2,390 |

Half as many batches means that the clients had crowded onto few origins ([client-avoidance.md](client-avoidance.md)).
Each late batch of such an origin was then pulled from it by up to 96 validators, and most relays were suspended, which
put their bursts on the rest.

## Options

`jonquil-chaos measure` gained an uplink queue and a model of TCP's window and retransmission. The runs below are
`--validators 100 --rate 4000 --memo-bytes 1110 --bursts --hot-ingress-percent 20 --block-interval 170ms --seconds 10`,
which has the byte rate of 20,000 tx/s, with one seed. They have no CPU cost and no real client, so they do not collapse as
the machines did. Cells are submit-to-commit p50 / p99 in ms, then pulls.

| Step, each on top of the last | 200 Mbit/s | 100 Mbit/s | 300 Mbit/s, 0.5% loss |
|---|---|---|---|
| Before | 385 / 535, 5,620 | 509 / 717, 80,388 | 567 / 912, 49,903 |
| Up to four relays per region and tick; backups ahead of the next batch | 371 / 520, 1,305 | | 549 / 895, 38,165 |
| No origin pulls while replies are redundant | 372 / 520, 1,318 | 504 / 698, 47,784 | 540 / 949, 30,828 |
| Backups behind the next batch, and parts of 6 KiB while they are on | | | 491 / 752, 20,225 |

- **Lanes** divide the largest burst by four, by calculation. They cost about 80 frames per validator and second in the gossip test.
- **Backups** only paid once a batch and its backup fitted one initial congestion window. Sent first, a backup delayed the
  new batch by a round trip, which made the next backup necessary.
- **Redundant pulls.** In the gossip test with five of six relays 150 ms late, the origin sends 11 copies of its
  transactions instead of 37.

## On the machines

100 validators, MTU 1,500 and 0.5% loss between regions, with the gossip changes and without the client's `wasPending`
rule, one run each.

| Rate | `tcp_slow_start_after_idle` | Confirmed | Confirm p50 / p99 | Gap p99 |
|---|---|---|---|---|
| 20,000 | 1 | 95% | 1,580 / refused | 1,210 |
| 8,000 | 1 | 100% | 437 / 664 | 302 |
| 8,000 | 0 | 100% | 446 / 734 | 357 |

At 20,000 tx/s the median machine was 97% busy while the validator used 0.65 of its two cores. The rest is the tunnel and
the kernel, per packet. So that row measures a starved validator, not loss, and the first guess, that congestion-window
restarts matter, has no support: turning them off gained nothing at 8,000 tx/s. Parts are cut to fit the initial window.

With 200 Mbit/s links and 30 validators losing gossip, all of 20,000 tx/s is now confirmed, with a p99 of 2,070 ms.

## Where frames cost more than bytes

The same machines pay about as much CPU time per frame outside the validator as inside it, so the first settings cost the
healthy case something. 30 s runs at 20,000 tx/s:

| Lane limit | Frames per validator and second | Executed, p50 | Propose-to-commit p50 / p99 |
|---|---|---|---|
| 16 MiB/s, two runs | 1,310; 1,330 | 102; 100 | 221 / 264; 220 / 258 |
| 128 MiB/s, one run | 1,040 | 96 | 217 / 252 |

The limit is now 40 MiB/s, which splits only the busiest region at that rate. The capped and lossy runs above used 16.

A shortage of CPU time also makes batches late. At 40,000 tx/s each node then forwarded 19 backups a second, each at about
50 frames, where real loss needs 2. A relay now forwards at most 4. The limit on redundant pulls was first kept per origin;
forged sequence numbers could exhaust it and lose a batch, so it is now part of the one congestion signal, which always
leaves the last pull.

## What failed

- A lower limit on pull replies, 4 MiB/s. With a third of 400 relays dropping, pulls are needed, and 444 deliveries were
  lost. Only the receiver knows whether a pull was needed.
- Counting every duplicate as a sign of congestion. A retry that two peers answer is one too, and 952 of 45,000 deliveries
  were lost at 16 validators. Replies now have their own message, and only a reply of the origin that also arrives through
  a relay counts.
- The first test of that rule could not fail: the origin suspended the late half of the relays. It now delays more than
  can be suspended.
