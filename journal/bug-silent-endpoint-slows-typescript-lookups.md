# A silent endpoint slowed every TypeScript lookup

**Found by:** A model tester of the clients, as regressions of [asking every endpoint](bug-typescript-lookup-trusts-one-denial.md) and of the bulk timeout for large receipts.

**Symptom:** With a frozen last endpoint, each lookup of an absent transaction took 4 s, and 20 s if that node held only lookups. In a stall, `ChainStalled` came after 40.5 s.

**Cause:** Each lookup awaited all timeouts anew. Its second and third rounds gave the bulk timeout to a node that had never completed a handshake.

**Fix:** An endpoint whose lookup has timed out is still asked, but a denial waits for it for only a quarter of `requestTimeoutMs`. The call continues, and any valid answer restores the full wait.
Every repetition with the bulk timeout needs an answer to a small call first. The two cases take 0.5 s and 12.7 s.

**Rejected:** Skipping suspended endpoints. A suspension lasts up to 64 s after the recovery, during which a faulty node could hide a transaction.

**Cost:** The first lookup still awaits the timeouts. If the only node that has a transaction was silent, and then needs over 500 ms, lookups give the unverified `undefined` until its first answer arrives.

**Tests:** "a lookup" in `typescript/test/unit/unproven-claims.test.js`; the scripts `frozen-endpoint-slows-typescript-lookups` and `stall-prolongs-typescript-lookup`.
