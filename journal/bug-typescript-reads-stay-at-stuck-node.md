# TypeScript reads by height stayed at a stuck node

**Found by:** A model tester of the clients, as a regression of [an earlier fix](bug-future-height-suspends-typescript-endpoints.md).

**Symptom:** The first endpoint was a follower without a feed. Each `getTransactionIds` of an ascending height waited 500 ms there: 40 blocks took 20.2 s. Behind HAProxy, 8 of 8 `getBlock` calls threw `NodeBehind`.

**Cause:** `NodeBehind` above the verified height counted as no fault, and nothing revised that verdict. Only a suspension replaces the connection.

**Fix:** If another endpoint then proves the height, the first is suspended. If none does, each such node is asked for its latest block, and is suspended if that is older than 1 s plus the block interval. The 40 blocks take 0.9 s, and no call fails.

**Rejected:** `maxBlockAgeMs` as that limit. The three rounds of a read take about 2 s, so reads would fail for the first 3 s of a backend's fault.

**Cost:** A read of a future height makes a second call per endpoint and round. With a clock that is ahead by 1 s, it suspends healthy endpoints, as it did before the earlier fix.

**Tests:** "a read by height" in `typescript/test/unit/unproven-claims.test.js`; the scripts `stuck-endpoint-slows-typescript-block-reads` and `stuck-backend-fails-typescript-block-reads`.

## Both rules suspended healthy nodes

**Found by:** A model tester of the clients.

| Rule | Effect | Now |
|---|---|---|
| Another endpoint proves the height | The block had committed between the two calls. 85% of the later reads went to an endpoint 250 ms away | The node is asked again in the background, and suspended only if it still lacks a verified block |
| The latest block is older than 1 s | With a clock 2 s ahead, one read of a future height suspended all healthy endpoints, and a frozen one got the next calls | Below `maxBlockAgeMs`, it is suspended only if the node also gets no next block within its wait of 500 ms |

**Cost:** A stuck node gets the reads of another 500 ms: the 40 blocks take 1.2 s. Behind a load balancer, reads by height fail until a backend's block is outdated if that backend advances with a lag, or if the block interval exceeds 250 ms.

**Tests:** The two "keeps an endpoint" tests of `unproven-claims.test.js`, whose test of a stuck node now waits for the second call; the scripts `next-block-read-suspends-current-typescript-endpoint` and `fast-clock-suspends-current-typescript-endpoints`.

## A backend that advances with a lag

**Found by:** A model reviewer of the changed tests, from the cost above.

**Fix:** A node that lacks a height, and whose latest block is older than 1 s, is compared with the backend of a [trial connection](bug-two-balancers-keep-outdated-backend.md). The client changes to that one if its verified block is over 1 s later.

**Cost:** The read waits for the trial. A trial that reaches the lagging backend again doubles the interval to the next one, and those reads fail until then.

**Test:** "a read by height leaves a backend that advances 3 s behind the others" in `typescript/test/unit/lagging-backends.test.js`.
