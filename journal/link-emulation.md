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
