# Validators accepted more than the chain committed

**Found by:** A model's [latency profile](latency-profile.md#hard-cases). 100 validators on one machine confirmed 33 to 43% of 20,000 tx/s, and refused only 29 to 40%. **Open:** the fix below was [reverted](#why-it-was-reverted).

**Cause:** The admission window never fell below a rate that follows the core count and the time of a block's verification and execution. Neither shows a bottleneck in the engine thread, the gossip's signatures, the uplink or
other processes. Each overdue commit also widened the window, as is right for a failed round. A slow chain so held tens of seconds of work, and its slower rounds admitted still more.

**Attempt:** A validator has a *backlog* once a committed block leaves out own transactions that were published 1 s before it arrived. Its window is then at most what the chain has executed in 2 s.
The backlog ends only at a commit, 5 s after the last overdue work or congestion.

`jonquil-chaos predict --accounts 10000 --rate 10000 --duration 40s --drain-timeout 35s`, with 7 validators of 16 cores and windows of 30 s, one seed each. *Lost* transactions were neither confirmed nor refused, of 400,000.

| Bottleneck | Lost, before; after | Confirmed | p99 of the accepted, s |
|---|---|---|---|
| `--cost pool_insert=100` | 0; 0 | 287,000; 307,000 | 17.2; 5.7 |
| `--cores 2 --cost signature=1000` | 118; 0 | 237,000; 223,000 | 21.2; 13.6 |
| `--cost reserved_cores=15.5` | 33,120; 0 | 203,000; 216,000 | ∞; 12.1 |
| `--validators 16 --cost reserved_cores=15.4` | 0; 0 | 365,000; 375,000 | 14.4; 4.2 |
| `--uplink-mbit 20` | 97,543; 19,117 | 54,000; 127,000 | ∞; ∞ |
| `--cost received_byte=0.4` | 191,771; 76,901 | 25,000; 29,000 | ∞; ∞ |
| `--cores 2 --cost executed_transaction=400` | 377; 203 | 80,000; 80,000 | 24.1; 24.0 |

Five runs without such a bottleneck had the same counts and latencies as before: outages of 1.5 and 6 s without a quorum, a lost region, four slow validators of 16, and `--crash`.

Real processes gave no verdict, because other work shared their cores. With 12 validators on two cores at 10,000 tx/s for 30 s, three alternating pairs had 5,397, 1,438 and 1,872 expiries before, and 1,389, 4,316 and 2,955 after.
Most of their latency preceded the acceptance, where no window applies. Two presigned pairs had no expiry, and a p99 of 10.7 and 2.3 s before, and of 2.2 and 5.0 s after. The 100 validators were not run again.

## What failed

- **Ending the backlog by a timer.** It ran out during the stalls that the backlog caused, and each recovery admitted another 13,000 transactions: 46,293 lost on the narrow uplink.
- **Beginning it by age alone,** after 1.5 s, reacts sooner, and lost none in the last row. It would also begin in every outage, when the executed rate is 0 and clients resend. That was not measured, and it was not kept.
- **A window of 1 s,** with smaller reserves, halved the losses with windows of 10 s, but lowered the goodput of the third row to 165,000. A chain whose latency exceeds the window's time shrinks the window with each commit, and 48 starved validators
  sustain 19,500 tx/s at 1.2 s.

## What the attempt left open

An idle fast chain and an idle slow one look alike, so the first seconds of a load are accepted, and the fast one must not refuse them. If they collapse the chain, or the windows are 10 s, some still expire: four such runs lost 20,000 to 71,000 instead of
32,000 to 101,000. The fivefold overloads of `prediction.rs` have another cause: their bottleneck is execution, which the window does follow, and their expected failures remain.

## Why it was reverted

A model tester of the clients made a healthy chain refuse load without end. One session put 1,400 payments behind a predecessor that expired, which began a backlog. The reduced window then caused the congestion that prolonged it.
A minute after the pool had evicted those payments, 36% of a steady 1,000 tx/s were still refused at a block interval of 5 s, and up to 65% of each burst of 16,000 at the default interval. Nothing was refused before the attempt.

No small change excludes that. Without the rule that a congestion prolongs a backlog, it ends by a timer, which failed above. One client could still begin it, because the age of a transaction does not show whether the chain or its own session delays it.

**Tests:** `chain_that_commits_less_than_estimated_expires_no_window_of_10_s` is an expected failure. `chain_that_commits_less_than_estimated_refuses_what_would_expire` is one too, over seeds 1 to 6: seed 1 alone began to pass when [complaints needed three turns](bug-load-causes-omissions.md#a-single-burst), although admission was unchanged. The script `backlog-window-sustains-itself` shows the attempt's regression.
