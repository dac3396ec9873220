# A history returned to a much slower endpoint for every second page

**Found by:** A model tester of the clients, as a regression of [leaving a slow node](bug-slow-node-holds-history.md). TypeScript had the same mistake.

**Symptom:** The honest first endpoint needed 1.6 s per page, and the second held each page until its timeout. Eight pages took 62.8 s instead of 12.8 s.

**Cause:** Once all endpoints had been slow, the record was cleared, however slow each had been.

**Fix:** A slow endpoint gets a retry time, eight times its duration for a full page away. Once all are slow, the earliest retry time decides.

**Rejected:** Staying at the lowest time per entry. One bad measurement would exclude the honest node for good.

**Cost:** The faulty node still costs one timeout at first, and again after eight times as long.

**Tests:** `much_slower_endpoint_gets_few_pages_when_all_are_slow`; "a history stays at the faster of two slow nodes" in `typescript/test/nodes/lying-proxy.test.js`; the script `history-returns-to-endpoint-that-holds-pages`.

## One bad measurement still excluded the honest node

**Found by:** A model tester of the clients. The fast endpoint hung for 1.2 s and was restarted, and a slow one served that page with one entry. After 60 s, Python had read 254 of 1,000 entries, and TypeScript 154.

**Cause:** That page was extrapolated to a full one without a limit, which put the fast endpoint's retry time 30 minutes away.

**Fix:** The extrapolation ends at eight request timeouts. Each page of the slow node moves its own retry time on, so it soon passes that of the other. Both clients now read all entries.

**Rejected:** Not extrapolating after a failover. An honest node can itself serve one short page late, as when its disk pauses.

**Cost:** A node that serves one entry at a time is tried again after at most about 100 s with the default timeout, if all others are slow too.

**Tests:** `one_short_and_late_page_excludes_no_endpoint_for_long_beside_a_slow_one`; "a history returns to a node whose one late page was short" in `lying-proxy.test.js`; the script `one-timeout-leaves-history-at-slow-endpoint`.
