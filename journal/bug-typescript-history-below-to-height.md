# A TypeScript history ended below its `toHeight`

**Found by:** A model tester of the connectors, with an honest follower that lagged by 1 s.

**Symptom:** `getAccountHistory(shop, {toHeight: H})` of a new client ended normally without a payment of height H.

**Cause:** The first page had to be only at the client's highest height, and the iterator dropped its header.

**Fix:** The first page must be at `toHeight` or above, and the iterator has its `header`. `getOrderHistory` shares the code.

**Test:** "takes no answer from below toHeight" and "has the header that shows it to be outdated" in `typescript/test/unit/reads.test.js`.

**Cost:** A `toHeight` that no endpoint has reached now throws.
