# Ordinary links on 100 machines

## Question

With datagrams and two relays, does the p99 of 100 validators stay within 530 ms at 0, 0.1 and 1% loss? [Sixteen validators](datagram-transport.md#measurements) cannot answer that. They
already use most of 32 cores, and their groups have 4 members instead of 25. With 25, each connection inside a region is idle six times as long, so TCP's restart may matter there.

## Answer

It does. All runs used the same 100 machines with four AMD EPYC cores without IFMA, an MTU of 1,500, 3 ms of jitter and default kernel settings, at 20,000 tx/s. Each row is one run.
Commit d1da33d was built without LTO, and the release with it. Every transaction was confirmed.

| Commit | Loss | Seconds | p50 / p99, ms | Worst window | Failed rounds | Cores | Upload over transaction bytes |
|---|---|---|---|---|---|---|---|
| da41a81 | 0.1% | 30 | 781 / 1,500 | | 1 | 0.95 | 1.29 |
| d1da33d | None | 120 | 348 / 494 | 573 | 0 | 1.06 | 1.55 |
| d1da33d | 0.1% | 60 | 350 / 485 | 524 | 0 | 1.06 | 1.57 |
| d1da33d | 1% | 120 | 356 / 508 | 639 | 0 | 1.09 | 1.54 |

- The CPU time is 12% higher, against a limit of 10%. But the release committed only 4.5 blocks a second instead of 12.4, and so had a third of the votes.
- At 0.1%, parity recovered 3,353 of 1.86 million frames, and 3,312 were resent over TCP. Backup relays forwarded 31,105 batches, and 140 pulls remained.
- Cores by thread in that run: gossip signatures 0.40, execution 0.16, the consensus network 0.12, the engine 0.12, the bulk network 0.09, and the packet router 0.02.
- A transaction waited 140 / 259 ms for its block, which then took 203 / 242. The first part is the next target.
- The drivers verified every confirmation and read. The check of all 100 chains finished within its timeout only for two of the four clients at 0.1%, and found no violation.

Not run: the network floor, and a control with a large initial window, which would show what TCP's restart inside a region still costs.
