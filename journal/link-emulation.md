# Real packets on one machine

## Problem

`localnet` delays messages inside the process, and every published figure used an MTU of 60,000. With an MTU of 1,500, 100 machines had a p99 of 1,210 ms
without any loss, and nothing in the project could show that without a cluster.

## Options

| Option | Result |
|---|---|
| `tc netem` on veth pairs | The test kernel has no `sch_netem`, so it was not tried |
| A namespace for each site, and a forwarder in Python | The prototype. It reproduces the collapse, but a forwarder saturates at some 10,000s of packets a second, and it cannot limit or cut off one node |
| **A namespace and a forwarding thread for each node** | Chosen. Each ordered pair has its own conditions, and packets inside a site get their 3 ms too |
| Forwarding threads at nice -20 | Dropped. Of about 18,800 packets on a busy machine, 16, 1 and 261 were over 2 ms late, against 4, 14 and 53 |
| Times in the rules, instead of a file that is read again | Not built. A script that replaces the file does the same |

The namespaces have no names, and the tool itself runs in one, so a killed run leaves nothing behind and concurrent runs share no address or port.
The load reaches the nodes through veth pairs without delay, so one load process serves all regions, and the scenarios run unchanged. A client that fails
over to another region therefore pays no round trip.

## Figures

`jonquil-chaos localnet --links TOPOLOGY --jitter 3ms --validators 16 --accounts 100000 --fee 1 --rate 20000 --duration 15s` at bca625d5, without LTO, on 32 idle
AMD EPYC cores without IFMA. Three runs each, p50 / p99 in ms. Every transaction was confirmed.

| Links | Runs | Failed rounds |
|---|---|---|
| `reference`, `--initial-window 1000` | 350 / 506, 332 / 492, 330 / 457 | 0 |
| `reference` | 356 / 602, 354 / 549, 350 / 553 | 0 |
| `reference`, 0.1% loss | 401 / 643, 424 / 721, 397 / 610 | 0 |
| `uneven`, 0.1% loss | 379 / 688, 408 / 987, 506 / 1,384 | 3, 3, 5 |

Each run carried 1.3 to 1.7 million packets, of which 3.5 to 6.3% were over 2 ms late. The cause was not isolated. The validators need about 17 cores on average,
and so more than the machine has in the load's bursts.

## Fault scenarios with 0.5% loss

`jonquil-chaos scenario NAME --links reference --loss-percent 0.5 --jitter 3ms`, with the other defaults (four validators, 30 s) and all limits enforced. Each scenario ran once, three at a time, with a release build
of 227e1090 on 32 shared cores, at a load average of up to 105. Fourteen of the sixteen passed. `overload` and `proposer-freeze` exceeded limits, and do so without loss too. No history check failed.
The first row of each table is that run. The others are controls on 16 cores at a higher priority, at a load average of about 70.

| `overload` | Longest answer, ms | Longest gap, ms | Peak RSS, GB | Blocks | Failed rounds |
|---|---|---|---|---|---|
| 0.5% loss | 1,429 | 3,839 | 2.97 | 16 | 21 |
| 0.5% loss | 1,470 | 3,187 | 2.89 | 32 | 11 |
| No loss | 1,014 | 1,174 | 3.22 | 137 | 2 |
| Without `--links` | 2,691 | Within the limit | 3.94 | 191 | 0 |
| Limit | 1,000 | 840 | 2.50 | | |

So the earlier failure was not an artifact of the debug build. The driver lacked CPU time in all four runs (send lag p99 97 to 438 ms), which can explain the answer times. The memory limit is meant to hold at any speed,
and was exceeded in each. The gaps grow with loss. Neither cause was isolated: 200,000 tx/s is also far above the rates at which the emulator has been checked.

| `proposer-freeze` | Worst window, ms | Failed rounds |
|---|---|---|
| 0.5% loss | 1,909 | 27 |
| 0.5% loss | 1,950 | 28 |
| No loss | 1,974 | 28 |
| Without `--links` | 2,343 | 25 |
| 0.5% loss, 16 validators | 660 | 6 |
| Limit | 850 | |

The second and third runs also had 31 and 33 unconfirmed transactions, against a limit of 30. The validator count decides, not the loss. With four, the frozen validator is the only one of its region,
so that region's clients probably wait for a failover.
