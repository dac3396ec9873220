# Rounds fail on lossy links with an MTU of 1,500

**Found** in the benchmarks of version 0.1.0 ([benchmarks-0.1.0.md](benchmarks-0.1.0.md)), which attributed much of the loss to
the CPU cost of the test network's tunnel. `predict`, with 16 validators and 20,000 tx/s for 5 s, confirms that for the refusals
only:

| Loss | CPU cost per packet | Refused of 100,000 | Failed rounds | Longest gap in ms |
|---|---|---|---|---|
| 0.5% | The tunnel's | 23,385 | 7 | 3,624 |
| None | The tunnel's | 29,620 | 7 | 3,915 |
| 0.5% | None | 0 | 7 | 2,914 |
| None | None | 0 | 0 | 246 |

`commit-gap-on-lossy-links` runs the third row. At 8,000 tx/s, the first row refused nothing. With all uplinks at 150 Mbit/s and
the default MTU, the longest gap was 131 ms, so the gap of 10 s was not reproduced at this size.

**Cause.** Not isolated. Loss alone suffices for the failed rounds, probably because it shrinks TCP's congestion window until
proposals miss their timeout.

**Fix.** [Datagrams with parity](datagram-transport.md). With real packets, no round failed in 17 runs with up to 1% loss, or 5% at one site.

**Test.** The tests of `crates/network/src/datagram`, and `scripts/benchmark-links reference:0.5`. The script above was deleted, because `predict` models only TCP.
