# A history returned to a much slower endpoint for every second page

**Found by:** A model tester of the clients, as a regression of [leaving a slow node](bug-slow-node-holds-history.md). TypeScript had the same mistake.

**Symptom:** The honest first endpoint needed 1.6 s per page, and the second held each page until its timeout. Eight pages took 62.8 s instead of 12.8 s.

**Cause:** Once all endpoints had been slow, the record was cleared, however slow each had been.

**Fix:** A slow endpoint gets a retry time, eight times its duration for a full page away. Once all are slow, the earliest retry time decides.

**Rejected:** Staying at the lowest time per entry. One bad measurement would exclude the honest node for good.

**Cost:** The faulty node still costs one timeout at first, and again after eight times as long.

**Tests:** `much_slower_endpoint_gets_few_pages_when_all_are_slow`; "a history stays at the faster of two slow nodes" in `typescript/test/nodes/lying-proxy.test.js`; the script `history-returns-to-endpoint-that-holds-pages`.
