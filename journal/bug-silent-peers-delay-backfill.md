# Each silent peer delays a backfill by 10 s

**Found by:** A model's review of [the backfill](backfill.md). **Open.**

**Cause:** One request for a page or a tile is open at a time, so the timeouts of faulty peers add up.

**Attempt, reverted:** After 1 s, or twice the latency of the fastest peer, another peer was asked too, with a delay that doubled for each further one. The expected failure passed, and a test with three peers on one slow link needed at most 24 requests for 20 pages.
A model tester then backfilled 21 MB over a slow link on real processes, once per setting:

| Validators, rate | With hedges | Without |
|---|---|---|
| 4, 600 kB/s | 68 s, 41 MB | 38 s, 22 MB |
| 7, 600 kB/s | 105 s, 63 MB | 40 s, 24 MB |
| 13, 800 kB/s | 114 s, 91 MB | 32 s, 24 MB |
| 13, 500 kB/s | Not ready after 300 s | 188 s, 93 MB |

The repeated pages shared the link, so all timed out, and each expiry restarted the doubling with the next peer. The test had missed that, because its link sent the pages in turn and it had few peers.
That is worse than the delay, and needs no fault. A fix must see the progress of a response, which the engine does not. The last row also shows that each peer's timeout adapts only to its own late page.

**Test:** `silent_peers_delay_no_backfill_from_an_honest_one` is an expected failure.
