# A frozen endpoint held submissions after its route had left it

**Found by:** A model developer, in a trace of `proposer-freeze`. Its worst window stayed at 1.7 to 1.9 s although each freeze [failed only one round](bug-frozen-proposer-keeps-turns.md).

**Symptom:** The clients of one region waited 1.3 to 1.5 s for the acceptance of their transactions, and 7 to 28 expired.

**Cause:** When the active endpoint falls silent, the client probes all others, and so finds that a preferred one has recovered. The route returned there before the verdict on the silent one. Its streams
stayed behind, and nothing monitored an endpoint that was not active, so they waited for their resend timeout.

**Wrong guess:** The doubled liveness timeout. It accounts for only 250 ms.

**Fix:** The [outlier routing](client-outliers.md) is applied again. It judges an inactive endpoint that has unanswered calls, and doubles no timeout for a frozen one. That alone left 2.7 s when the endpoint
froze with only accepted transactions, so an endpoint is now also probed for 1 s after a route has left it. A smaller fix, which only monitored each route's former endpoint, passed the new test, but not the three of `large_regions`.

| `proposer-freeze` on a busy machine, three runs | Worst window, ms | Unconfirmed |
|---|---|---|
| Before | 1,720 to 1,868 | 24 and 28; one not recorded |
| After | 1,036 to 1,130 | 0 |

`site-outage` and `slow-validators` at their defaults, one run each beside the old client, refused and expired nothing with either, at 897 and 692 ms against 946 and 668.
Neither did nine pairs of `predict` with slow, contended or frozen hosts. The run with 422 refusals, for which the routing had been reverted, did not recur.

**Test:** `endpoint_that_freezes_while_its_route_returns_costs_one_timeout`, and the three former expected failures of `crates/client/tests/routing/large_regions.rs`.

**Still open:** The scenario's limit of 850 ms. With one of four validators frozen, each step needs the farthest one, and the failed round alone delays the next block by about 480 ms.

**Cost:** About ten more probes after each move of a route.
