# One ordered stream per signer

**Problem.** Each transaction had its own timer, endpoint list and expiry scan. With a region frozen, transactions took up to 7.4 s
although the chain's longest gap was under 1 s, because each tried the frozen nodes in turn. A cancel overtook its order in 1,038 of
3,492 pairs under overload. A slow chain got every transaction again after 1 s. With four cut-off endpoints first in the list, every
read failed, and a committed payment was reported as refused.

**Decision.** A synchronous `Router` compares endpoints by their certified heights, and moves whole streams. It replaces the adaptive
resend timer, the retry budget, the drop record and the send window, but the crate grew by about 1,900 lines. `docs/client.md` has the rules.

| Question | Chosen | Rejected by reasoning |
|---|---|---|
| Liveness signal | Heights that arrive anyway, and probes while there are none | A block subscription on each connection: 9 KB per block, also for idle wallets |
| Verdict | The active endpoint is worse than another | A timeout alone, which a slow chain triggers; waiting for a higher block elsewhere, which adds the chain's own gap |
| Slow or lost? | Copy the oldest overdue transaction, and double while they are lost | Resending all; a timeout from the median latency, which a slow node raises |
| Open orders of one height | One proof of the whole list, within 5% of a node's time | Retrying pages, which never ends for a maker who requotes in every block |
| A clock step over 2 minutes | Follow the clock | Staying monotonic: a brief step forward by an hour would block the signer for that hour |

## Measured

In the model of `crates/client/tests/routing`, where a healthy confirmation takes at most 491 ms. No run reordered a signer.

| Fault | Slowest answer, ms | Sends per transaction |
|---|---|---|
| A region frozen, and commits 200 ms slower; with an 800 ms gap too | 1,246; 1,335 | 1.12 |
| The first 7 endpoints cut off | 1,639 | 1.12 |
| One dropping node; two | 1,460; 2,540 | 1.08; 1.24 |
| Commits take 6 s | 6,141 | 1.003 |
| 5 times the capacity; and the node freezes | 491; 1,587 | 1.007; 1.04 |

Real processes: the old and the new `jonquil load` alternately against the same nodes, on 32 cores at a load average of 45 to 72, so noisy.

| Run | Old | New |
|---|---|---|
| 16 validators at 2,000 tx/s, one region frozen: slowest transaction, ms | 2,541, 2,072, 2,254 | 2,131, 1,483, 1,353 |
| The same of the other regions' clients | 2,040, 1,296, 1,479 | 2,070, 1,461, 1,164 |
| Slowest read, ms | 1,639, 1,555, 1,532 | 581, 329, 365 |
| 4 validators, 150,000 tx/s for 4 s, 630,000 in all: unresolved | 41,912, 33,555, 79,608 | 0, 0, 0 |
| Confirmed | 230,086, 244,217, 273,724 | 169,951, 262,312, 157,238 |
| Send lag p99, ms | 4,090, 1,650, 4,680 | 976, 574, 665 |

At a load average near 100, the slowest transaction took 2,072 to 2,409 ms with the old client and 1,819 to 2,272 with the new.
The old client probably confirms more because its lag spreads the surge over more seconds; that was not isolated.

One connection carried 50,000 tx/s on 0.95 client cores (`cargo bench -p jonquil-rpc --bench load -- confirm 50000 100`). At 100,000 tx/s,
at a load average near 50, it confirmed 44 to 47% and refused the rest, on 1.4 cores with a flat profile. A window of 32,768 instead of 8,192 gave
52 to 61%, at twice the latency. The mock node admits nothing while it executes a block, so the limit is not isolated either.

## What failed

- **Resending in-doubt transactions on a timer in an overload.** They used up their sends and waited for their expiry. They now replace
  new submissions one for one, and a refused send does not count.
- **Copies to the next endpoint by preference** walked through a whole partition. They go to the best-ranked endpoint.
- **Discarding a reply at `request_timeout`** left 3,873, 1,389 and 0 unresolved in the surge, since a lost reply rules out `Refused`.
- **Checking the signature of each refused resubmission** took over 70% of the client's time in an overload.
