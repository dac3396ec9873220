# Frozen regions and slow endpoints

Commit f7da391f had this design, and was reverted: it had not passed the full test suite, and one run on a starved host refused 422 transactions for an unknown reason. It is [in the product again](bug-frozen-endpoint-holds-submissions.md).

**Problem.** [On 100 machines](aligned-blocks-on-100-machines.md#second-answer), the clients of a frozen region waited 6.3 s, and starved endpoints kept their clients.
The router model had one route and five nodes per region. `crates/client/tests/routing/large_regions.rs` has 25 of each, as `jonquil load` does.

## A frozen region

My first guess was that nodes freeze at different heights, and all routes move to the highest. With a freeze within 200 ms, the old router stayed below 1,200 ms, so that was not enough.
It failed when the nodes froze one by one over seconds: transactions were unresolved 10 s after the load, probably because each move used one of their eight sends.

The changes in the order in which they were added, with the slowest transaction of the model. The first row covers freezes of up to 1 s, and the others of up to 5 s.

| Change | Slowest, ms | Most refused in a run |
|---|---|---|
| The outlier rule below; a successor must have advanced within 50 ms; probes after 100 ms without an answer | 1,778, against 1,417 before | 838 |
| The timeout doubles only if the late probe is answered in the end | 2,336 | 1,371 |
| After two silent nodes, a route prefers another region | 2,161 | 838 |
| Inactive endpoints that still hold streams are probed and suspended too | 1,297 | 0 |

The second change exposed another bug. A height that only frozen nodes had shown got the live successor suspended as behind during the commit gap, and the route went back to a frozen node.
That verdict now needs a node that is ahead and still answers.

## Slow endpoints

The old rules needed a lasting certificate lag of 30 ms, or no answer for 250 ms. A node that answers after 120 ms met neither. Now the two moving averages are added, and compared with the median of the region.
That replaces the sum of excess lag and the budget of moves. In the model, two such nodes lose their routes once each, and a delay of 22 of 25 nodes moves none, where the old router moved three.

## Real processes

`jonquil-chaos scenario NAME --validators 16 --links reference --rate 4000 --duration 15s`, old and new alternately, on 32 cores that other jobs shared. The nodes differ by other commits too.

| Scenario and load average | Measure | Old | New |
|---|---|---|---|
| `site-outage`, 150 to 190 | Worst window, ms | 1,229, 901, 1,581 | 1,204, 1,049, 1,262 |
| | Refused; expired | 0, 0, 132; 1, 0, 20 | None; 3, 0, 1 |
| `slow-validators`, 100 to 180 | Worst window, ms | 1,020, 1,106, 1,204 | 1,065, 877, over 1% failed |
| `slow-validators`, 18 to 28 | Worst window, ms | 479, 483, 479 | 471, 510, 418 |
| | Acceptance p99, ms | 62, 56, 49 | 25, 18, 14 |

The failed run had 422 refused and 14 expired. Its send lag p99 was 189 ms, against 47 in the run before, so the host was probably starved. That was not isolated.

With 100 validators, 20,000 tx/s and us-east frozen, one run of `predict` gives a worst window of 1,065 instead of 1,507 ms, and no failed read instead of 61.

## Open

- The 6.3 s were not reproduced on real processes, so the model's cause may not be the only one.
- A few transactions expire in these scenarios with either client. The cause was not isolated; a cancel that passes its unaccepted predecessors after 400 ms is the suspect.
- The delay of answers ignores the oldest three open calls, which a node may hold for their fees. It so understates the delay of an endpoint with few calls.
