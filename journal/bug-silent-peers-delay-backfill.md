# Each silent peer delayed a backfill by 10 s

**Found by:** A model's review of [the backfill](backfill.md).

**Cause:** One request for a page or a tile was open at a time, so the timeouts of faulty peers added up: 330 s with 33 of them.

**Fix:** After 1 s, or twice the latency of the fastest peer, another peer is asked too, and the first answer counts. The earlier request keeps its timeout, and no height is skipped before that.
A silent peer cannot be told from a slow own link, so the delay doubles with each hedge for one page. A hedge prefers a peer that has answered before, because the unknown ones may all be silent.

**Tests:** `silent_peers_delay_no_backfill_from_an_honest_one` was an expected failure. `hedged_tile_request_is_neither_delayed_nor_given_up` covers the tiles.
`hedges_on_a_slow_link_repeat_few_pages` bounds the cost: at most 24 requests for 20 pages, at 0.9 to 9 s each.

**Cost:** A few repeated pages on a slow link, until its latency is known. A page above 32 MiB is not hedged after its first part.
A peer that does not answer still holds a pass for its timeout at a height that all others deny, because it may have the only copy.
