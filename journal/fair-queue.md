# One fair queue

**Problem.** Five limits had [no share per client](shared-limits.md#resources-without-a-share), so one client could get the others refused. The queue for credit was also one vector, which was regrouped by signer for each
signature job. With 120,000 tx/s offered to one validator, its engine thread used 0.8 cores to confirm 30,000.

## Decisions

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| Order | Deficit round robin by client, then signer | Turns per signer or payer: both are unverified there, and cheap to multiply |
| Largest holder | Linked lists of size classes, four per power of two, and a bit mask | A heap: logarithmic time for each transaction |
| A flood holds all credit | A client below an equal share overdraws, up to one saturated share for all of them | Turns alone: at the onset of an overload, or behind a [matured backlog](bug-matured-backlog-holds-admission-credit.md), no credit returns for seconds. Keeping credit free: it costs a lone client throughput |
| A new connection for each call | The verified signer's holding counts too | |
| Clients without credit | They leave the round until a commit, a tick, a refund or their own next call | A pass over all clients for each job |
| Followers | They pass each transaction's client, which then counts like a direct one | A weight per feed from its committed work: more state, and the feed needs a firewall anyway |
| Saturation | A commit evicts the tails of the largest holders | The former timeout of 100 ms: it refused the head of a session, and light clients too |
| Post-dated space | Its last 1/32 is for addresses that hold little | Eviction: the transactions are acknowledged and gossiped. Half of the space per client: one client may schedule a million |
| Undecided submissions | Credit is granted only when a job starts, so the backlog stays in the fair queue | |

That deleted the list of granted submissions with its 750 ms timeout, the limit on undecided submissions, the priority of post-only orders, the three-in-four lanes and two of the three thresholds for small signers.
The reserve for removals stays: without it, `predict` refused cancels within the fair share even in a mild overload.

## Measurements

Four validators on 7 pinned cores each of an otherwise idle AMD EPYC without AVX-512 IFMA, with emulated latency, a fee and presigned load. The builds before and after alternated three times. Times are ms.
The queue and the parallel jobs were not measured separately.

| Load | Figure | Before | After |
|---|---|---|---|
| 120,000 tx/s to one validator for 9 s | Confirmed per s | 29,600; 28,500; 30,600 | 80,200; 83,800; 78,700 |
| | p99 of the accepted | 1,098; 1,098; 1,090 | 909, 901, 852 |
| | Cores of `engine`; of `verify-submit` | 0.80; 0.55 | 0.63; 2.0 |
| 20,000 tx/s, and a flood of 420,000 for 10 s | Goodput | 110,700; 121,200; 115,900 | 178,800; 187,600; 167,100 |
| | Others refused | 2,530; 1,780; 1,305 | 0 |
| | p99 of the others' accepted | 922, 705, 725 | 1,045; 1,204; 934 |
| | Longest answer | 903, 812, 850 | 820, 869, 712 |

**Both targets were missed.** One validator stopped at 80,000 tx/s with idle threads. That matches the saturated window, whose initial rate counted at most four cores: 139,500 tx/s for 0.56 s, of which 37%, per 0.35 s to a commit.
In the flood the others are no longer refused, but wait longer, because the chain now runs at the limit of its CPU time. The slow queue had throttled it by accident.

With an initial rate that counts all cores, commit bbd55ea alternated with the same earlier build:

| Load | Figure | Before | After |
|---|---|---|---|
| 120,000 tx/s to one validator for 10 s | Refused | 72-75% | 0 |
| | p99 of the accepted | 1,122; 1,106; 1,081 | 745, 713, 614 |
| A crash (`--benchmark C5`); nothing refused | p99 of cancels | 688, 582, 590 | 545, 532, 516 |
| | p99 of reads | 173, 140, 121 | 63, 73, 43 |

## Tuning in `predict`

Four validators with slow execution, one run each. The goodput moves by about 5% without a trend, so no constant was changed for it.

| Variant | Goodput at 14,000 offered | At 55,000 | Fair cancels refused |
|---|---|---|---|
| Kept | 8,185 | 8,635 | No |
| An overdraft of the unsaturated share | 8,185 | 8,676 | No |
| A saturated queue of a whole share; of a tenth | 8,259; 8,108 | 8,536; 8,130 | No |
| Priority for signers with 120; 60 transactions | 7,775; 7,754 | 8,229; 8,648 | No |
| A reserve of 1 share | 8,185 | 8,972 | No |
| No reserve | 8,381 | 7,817 | Yes |

`fivefold_overload_keeps_the_goodput` allows a ratio of 1.05 between the two columns. It failed with these figures, and passed after unrelated changes to the pool and the client, so it is marginal.
In the mild overload the goodput falls from 10,000 to 7,000 as the backlog grows. The cause was not isolated.

## After an overload

`refusals_end_two_seconds_after_a_fivefold_overload` began to fail after an unrelated change of timing, and had always failed with some other seeds. A trace of each validator's credit showed two causes.

**A fast validator left the saturated state early.** Its window was three times that of the slowest, so it had room, and admitted 19,000 transactions at once into a chain that commits 8,000 a second.
It now stays saturated while it holds its whole share. In the two of twelve runs that had such a burst, the busiest second fell from 25,000 admissions to 10,000 and 14,000.

**A slow validator stays saturated while it catches up,** because its pool still holds what the chain has committed. That remains, in one of six seeds: about 100 refusals a second, of 5,500.

Shrinking the reserve for removals after twelve saturated commits was not kept. With one share it changed little, and with half a share one seed refused a cancel within the fair share.

## What failed

Jobs were first limited by their count, with one computation of the credit for all of them. The window depends on the mix of costs, which is unknown before the first job, so 512 costly batches were admitted where 100 fit.
Jobs are now limited by work, and each computes the credit anew.

## Open

- A flood from many addresses, or a feed that invents clients, gets a turn for each.
- The gains of spacing small jobs, of the isolation and of refusing doomed successors early were not measured.

## Resends lost their order

A follower resent each transaction with the tag of its connection. A session that had arrived over four connections of a proxy became four flows at the next upstream, whose round robin reordered
it, and half of 44 `pending` payments never executed. All resends now have one tag. They have already had their turn at the follower, but now share one client's part of the upstream's post-dated space.
Letting a transaction join the flow of its queued predecessor was rejected, by reasoning: a flooding client could then pull a replayed session of another into its own share.
