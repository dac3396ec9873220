# A slow node held loops of many calls

**Found by:** A model tester of the connectors (lookups and change proofs), and the review of every other loop.

**Symptom:** The first endpoint answered one method just within the timeout. A TypeScript client had 369 of 801 outcomes after 45 s, and its first read took 39.5 s on a chain with 30 changes.

**Cause:** A timeout bounds one call. A loop sent each call to the preferred endpoint, and only an error moved it. Earlier fixes had covered one loop each.

**Fix:** A loop waits for one endpoint only for a bounded total time. In TypeScript, `EndpointTurns` enforces that: after twice `requestTimeoutMs` of waiting, the next endpoint has its turn. No call is interrupted.

| Loop | TypeScript | Rust |
|---|---|---|
| Start of a window, ID lists and lookups of an expiry scan | `EndpointTurns`; before, only the ID lists had turns | The turns of `expiry.rs` |
| Change proofs | `EndpointTurns` | The router probes other endpoints during a read, and a probe fetches their proofs |
| Block proofs | `EndpointTurns` | One call covers 128 heights, so a page needs at most eight |
| Change proofs before a checkpoint | Not fetched | [Further endpoints join](bug-slow-node-holds-earlier-changes.md) |
| Links of blocks from before the accumulator | Not fetched | One timeout for all links of an answer |
| Pages of a history | A time limit per `pageSize` entries | The same |
| Streams | A minimum catch-up rate | The same |

Only the node that sent a header can be blamed for missing change proofs, so that node is still asked for every page. The endpoint that has the turn supplies its proofs in the background.
The time is summed in the verifier, because a node that claims one epoch at a time begins a new loop with each page.

**Rejected:** Suspending an endpoint above a latency threshold. A node would answer just below it, and a slow link would suspend every endpoint.

**Result:** All 801 outcomes in 6.4 s, and the first read in 6.9 s, in one run each.

**Cost:** A long scan also uses less preferred endpoints, and each slow one still delays it by 4 s per round.

**Tests:** `typescript/test/unit/slow-endpoints.test.js`. The scripts are `slow-lookups-hold-typescript-outcomes` and `slow-change-proofs-hold-new-client` in `checks/reproductions`.
