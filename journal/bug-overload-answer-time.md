# Answers in an overload took longer than the documented 600 ms

**Found by** a model's reading of the benchmarks, in which the longest answer took 1.9 s at the client.

**Cause.** The timeout began when the engine took the call from its inbox, where the wait has no limit.

**Fix, in part.** The timeout begins when the RPC server takes up the call. An older call gets the credit that is free, and is otherwise refused at once.
The time in the client, in the socket and on a starved thread has no bound that a node could enforce, and `docs/overload.md` says so. The 1 s limit of the `overload`
scenario at five times the capacity has not been measured again.

**Test.** `wait_before_the_engine_counts_toward_the_timeout`.

**Cost.** A call that has already waited in the server is refused sooner.

## The overload tests on several nodes

`crates/chaos/tests/prediction.rs` has them again, with the production engine and client. At five times the capacity the goodput is within 85 to 105% of that in a mild overload.
Refusals [end within 2 s](bug-refusals-outlast-overload.md) of the surge.
The outage of 1.9 s is that of two validators of seven, because a node without a quorum refuses with `ChainStalled`.

[No cancel within the fair share](bug-fair-cancels-refused.md) is refused.
