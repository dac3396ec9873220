# Answers in an overload took longer than the documented 600 ms

**Found by** a model's reading of the benchmarks, in which the longest answer took 1.9 s at the client.

**Cause.** The timeout began when the engine took the call from its inbox, where the wait has no limit.

A second cause was the wait for the verifier: up to three signature jobs followed the wait for credit, with no limit. A build that logged each stage showed up to 1.4 s
there, on starved cores.

**Fix, in part.** The timeout begins when the RPC server takes up the call. An older call gets the credit that is free, and is otherwise refused at once.
A transaction with credit that still waits for an earlier job after 750 ms is refused. The engine therefore answers within 750 ms and one signature job, plus the fee check.

**Tests.** `wait_before_the_engine_counts_toward_the_timeout` and `submissions_with_credit_wait_for_no_further_job_after_their_timeout`.

**Still open.** Before the second fix, `scenario overload --validators 7` took 1,312 ms on 32 idle cores. With it, only a busy machine was available, where four validators got 0.7 cores each.
The longest answer took 5.5 s at the client, but 1.6 s from the RPC server to the engine's decision, and that one was spent before the engine got the call. The rest was in the sockets, the one RPC thread
or the load generator, which was itself up to 1.1 s late. A node can refuse only what it has read.
On 32 idle cores the scenario now takes 1,409 ms, and `checks/known_issues/overload-answer-time` took 1,203 and 1,310 ms, so the second fix did not shorten that.
On 20 cores at load averages of 90 to 150, four runs took 2.2 to 3.5 s, and the control 7 ms. In the slowest, the RPC threads of all nodes got 1.5 cores while 18 of them were runnable on average.
Such a run shows the scheduler and not the cause on idle cores, so no further fix was tried.

**Cost.** A call that has already waited in the server is refused sooner, and a slow verifier causes refusals where it caused late acceptances.

## The overload tests on several nodes

`crates/chaos/tests/prediction.rs` has them again, with the production engine and client. At five times the capacity the goodput is within 85 to 105% of that in a mild overload.
Refusals [end within 2 s](bug-refusals-outlast-overload.md) of the surge.
The outage of 1.9 s is that of two validators of seven, because a node without a quorum refuses with `ChainStalled`.

[No cancel within the fair share](bug-fair-cancels-refused.md) is refused.
