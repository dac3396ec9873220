# With a fast clock, a TypeScript stream suspended a healthy endpoint every 16 s

**Found by** a model tester of the clients.

**Symptom.** With a clock 7 s ahead, an open stream and a frozen second endpoint, 5 of 200 payments expired.

**Cause.** The stream measured its node's catch-up deficit by the local clock alone, by which every update was outdated.

**Fix.** With several endpoints, the deficit ends a subscription only if the verified block times show the lag. At half of the limit, the stream polls all endpoints for that proof.

**Test.** `typescript/test/unit/fast-clock.test.js`, and `checks/reproductions/fast-clock-stream-suspends-typescript-endpoint`.

**Cost.** With a fast clock, a stream asks each endpoint for its latest block every 16 s.
