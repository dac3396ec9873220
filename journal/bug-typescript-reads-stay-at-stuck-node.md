# TypeScript reads by height stayed at a stuck node

**Found by:** A model tester of the clients, as a regression of [an earlier fix](bug-future-height-suspends-typescript-endpoints.md).

**Symptom:** The first endpoint was a follower without a feed. Each `getTransactionIds` of an ascending height waited 500 ms there: 40 blocks took 20.2 s. Behind HAProxy, 8 of 8 `getBlock` calls threw `NodeBehind`.

**Cause:** `NodeBehind` above the verified height counted as no fault, and nothing revised that verdict. Only a suspension replaces the connection.

**Fix:** If another endpoint then proves the height, the first is suspended. If none does, each such node is asked for its latest block, and is suspended if that is older than 1 s plus the block interval. The 40 blocks take 0.9 s, and no call fails.

**Rejected:** `maxBlockAgeMs` as that limit. The three rounds of a read take about 2 s, so reads would fail for the first 3 s of a backend's fault.

**Cost:** A read of a future height makes a second call per endpoint and round. With a clock that is ahead by 1 s, it suspends healthy endpoints, as it did before the earlier fix.

**Tests:** "a read by height" in `typescript/test/unit/unproven-claims.test.js`; the scripts `stuck-endpoint-slows-typescript-block-reads` and `stuck-backend-fails-typescript-block-reads`.
