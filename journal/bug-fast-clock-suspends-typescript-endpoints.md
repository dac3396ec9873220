# A fast clock moved a TypeScript session to a frozen endpoint

**Found by:** A model tester of the clients.

**Symptom:** With a clock 7 s ahead, three healthy endpoints and a frozen fourth, 47 to 63 of 150 payments expired.

**Cause:** Two rules blamed a node by the local clock. A send timed out although its transaction was not yet valid in block time, and every read suspended its node as outdated. The frozen endpoint so got its turn.
The doubling of suspensions also never ended.

**Fix:** Both rules use an estimate of the chain's time: the highest verified block time, advanced by the monotonic clock since its verification, and at most the local time. It cannot be ahead by more than a block is.
A suspension starts at 1 s again if the last one was due to end over 64 s ago. All 150 payments now confirm.

**Rejected:** The latest verified block time alone, which a node that withholds blocks would stop. The estimate for a single endpoint: a new client could then not leave an outdated backend of a load balancer for 5 s.

**Cost:** A new client whose first node is behind by less than `maxBlockAgeMs` can wait that much longer for a timeout. Answers are still marked as outdated by the local clock, and such a read still asks every endpoint.

**Tests:** `typescript/test/unit/fast-clock.test.js`; the script `fast-clock-expires-typescript-payments`.
