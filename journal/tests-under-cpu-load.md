# The RPC and follower tests under CPU load

`lying_upstreams_cost_only_time` and three unnamed RPC tests had each failed once under load, with no output kept. A model repeated them on three cores
of a shared machine, beside busy loops.

| Load | Result |
|---|---|
| 1 busy loop per core | All 13 follower tests passed three times |
| 4 per core | `lying_upstreams_cost_only_time` passed |
| 8 per core | It failed. All seven followers stayed `recovering`; the one that was traced advanced only by repeated restores |
| 2 per core, with the RPC and the follower tests at once | 7 follower tests failed, on `NodeBehind`, repeated restores or a timeout. 2 of 167 RPC tests failed |

Both RPC tests timed out in a wait for the index writer, which has a lower priority than the busy loops. One no longer needs that wait. The other,
`the_index_drops_the_entries_of_pruned_blocks`, tests the writer itself.

The follower tests need seven followers to keep up with 20 blocks a second from one feed, whose thread also has a lower priority. Its starvation is the
likely cause, but was not traced. No wrong answer showed, and no limit of a test was changed. `wait_for_phase` now prints each status, so that a further failure shows its cause.
