# The RPC and follower tests under CPU load

`byzantine_upstreams_cost_only_time` and three unnamed RPC tests had each failed once under load. A model repeated them on three cores of a shared machine, beside
busy loops. With 8 per core, all seven followers of that test stayed `recovering`. No wrong answer showed, and no limit of a test was changed.

## Causes

The model traced one validator and seven followers at 20 blocks a second, with the heights and each thread's wait for the scheduler.

| Cause | Evidence | Fix |
|---|---|---|
| The feed answered one request for each two wake-ups of its threads, for all followers together | 8 blocks a second for each follower | One turn answers up to 16 requests or 256 KiB |
| A follower executes one block for each wake-up of a thread that had nice 5 | 73 ms per wake-up, 14 blocks a second, and a restore every 5 s | A follower's execution and checkpoints have the normal priority |
| A follower left `recovering` only at the newest certified height | By reading, and in a simulation | The height that its upstreams had first shown suffices, within the lag of an `active` node |

With all three, the followers were `active` after 5 s and one restore.

**Tests:** `one_turn_answers_the_queued_requests_within_its_limits` in `crates/follower/src/feed/server.rs`, and
`follower_that_stays_two_blocks_behind_recovers_at_the_first_height_that_it_was_shown` in `crates/workers/tests`. `history_is_served_at_a_low_priority_and_blocks_execute_at_the_normal_one` in `crates/cli/tests` covers the priority.

**Cost:** A follower's execution competes equally with its RPC threads.

## What still fails

| Load | Result |
|---|---|
| 8 busy loops per core | 14 of 15 follower tests passed. In the other, a validator with an empty disk did not vote within 60 s, at 25 blocks a second |
| 2 per core, with the RPC and the follower tests at once | All follower tests passed. 2 of 178 RPC tests timed out, both on chains of over 4,000 blocks in `retired_sets.rs` |

The first had [another cause](bug-starved-validator-never-catches-up.md). The others were not traced. Their likely cause is that a validator's execution, the index writer and the disk reads of RPC calls have lower priorities, which they keep so that no replay or
rebuild delays a vote. A thread at nice 10 gets about 1% of a core beside 8 busy loops. A replay of 900 headers still ran at 75 to 117 heights a second there, so reading ahead was not
added. A replay of an account reads and hashes whole blocks, and has missed the 30 s of the black-box check at such a load.

Of the two RPC tests, `expiry_in_a_retired_epoch_outlasts_its_timeout_while_links_arrive` failed again beside 2 busy loops per core. The client allows 10 ms for each link, so the test
depended on the speed of the machine. It now runs on virtual time, still fails without that allowance, and passed once at that load. So did the other one, unchanged.

## A cached forged header outlived the links that refuted it

`retired_quorum_cannot_hide_a_payment_of_its_own_epoch_at_any_distance` failed once at a load average near 170, with `Unknown(InvalidReceiptProof)`. Twelve copies on three cores
passed, so the cause was found by reading. Before the accumulator, a certificate suffices 64 or more heights below a retired epoch's end. If the lying endpoint answers a receipt lookup first, its
forged header enters the cache, and each true receipt of that height is then checked against it. The scan's links had refuted that header, but reads did not consult them at that distance.
Usually the scan suspends the liar, so the honest endpoint answers first. A timeout can suspend the honest one too, or fail the scan, which starts a lookup early. The failed run has no trace that shows which happened.

A link that has arrived now refutes a header at any distance, cached or new. `links_of_an_expiry_scan_replace_a_cached_forged_header` forces the order. Without the fix it fails, and a
lookup at the honest endpoint gives the same `InvalidReceiptProof`.

Requiring the result of each linked height too was rejected, by reasoning: that needs whole blocks, and a pruned one marks all lower heights unlinkable, which weakens proofs of absence.
So a forged result beside the true header still rests on its certificate there, and can still make true receipts fail.

## CI runs in phases

One CI run failed four suites with real sockets at once. Its virtual machine lacked CPU time: the simulations of `behaviors` took 472 s, against 189 s in the run before. Those simulations, two
compilers and 32 tests of each binary ran beside the clusters, whose threads of low priority starved first. Two failures were true reports of that: a stall, and a restart that ended after the load.

| Option | Result |
|---|---|
| Repeat a failed test | Rejected: it would also hide races, and a third failure was one, in the exchange of change proofs |
| Longer timeouts in the product | Rejected: the tests are to cover the defaults |
| Phases: compilers and deterministic tests first, then one real-time binary at a time with one test per eight cores | Chosen |

Two tests assumed a speed. `cluster_confirms_payments_across_restarts` now resubmits after `ChainStalled` only if the node's timelines show a commit gap of a second, and reads
once the node has the client's height. `two_shards_survive_a_node_restart` requires the restart in the report if it ended before the load did.

## Four copies of the RPC suite on two busy cores

With eight tests at a time in each copy, and compilers beside them, 6 or 7 tests failed in every copy.

| Cause | Fix |
|---|---|
| The mock block log scanned all blocks for its earliest height, which the index asks for at each block: a third of the CPU time of a test with 2,100 blocks | A log without a gap needs no scan |
| The index writer and the disk reads had nice 10 beside the threads of other tests | Only a node lowers them. This was the first guess, and alone it did not help |
| Compiling JSON schemas blocked the runtime until calls timed out and transactions expired | Each schema is compiled once, after the calls |
| The first of 35,000 orders expired before the last was signed | Blocks of 1,000 |
| A fee hold had to outlast eight sleeps of 100 ms | Virtual time |
| One slow read used up the budget of reads with `all` | The test obeys the retry hint |

`readiness_fails_while_a_thread_of_a_follower_is_stuck` hung once, which was a bug of the product: the engine was stopped while it held a lock of the status, and `/readyz` waited for that lock.
After 3 s, the checks now answer from the heartbeats alone.

## Loads that required every confirmation

Two tests that kill a node under load lacked one or two confirmations on a busy machine. Their assertion is older than sessions, in which a cancel abandons its unaccepted predecessors after 400 ms,
so it had come to require a faster failover than that. With two pauses of 0.7 s and one kill, a load in sessions had 2,392 of 2,400 confirmed, and a simultaneous one without sessions had all.

Dropping sessions would leave them untested, and a tolerance alone would hide a loss. So three such tests now run both loads. The one without sessions must have every confirmation.
The other must resolve everything, and may lack 1% only if a cancel was overdue. At a load average of 450 on 32 cores they still fail, with commit gaps of 1 to 5 s.

`forged_certificates_are_rejected` missed a handshake timeout just after the proxy of its previous case had panicked, because its node was gone. The backtrace probably blocked the test's only thread. The proxy now closes such a connection.

The check that an added validator uses datagrams passed only while its links were too new to report a fallback: the test's port reservation held the node's UDP port. The node now gets the next port.

## Replays that missed their deadline

With three to six black-box scenarios at a time, their nodes read 120 to 420 MB/s from the disk, nearly all for scrubbing, and the host withheld 40% of the CPU time. The final replays then missed their 30 s.

| Change | Result |
|---|---|
| Read-ahead for the scrubber | No gain |
| One scenario at a time | 43 minutes, and `liars` still failed. The disk was the wrong guess |
| One process for each node's final reads | `liars`, `followers` and `disks` passed together in 4.5 minutes, beside compilers, with their data in memory and the same nodes |

The failed record had shown the cause: 28 replays in one Python interpreter received 400 to 1,400 notifications a second in all, and 7 threads made 300 calls a second. The deadline measured the
interpreter's lock. The calls, their deadline and the number of concurrent replays are unchanged. Judging, half of a scenario's time, now runs beside the next scenario.

A scrub pass is now also followed by a pause of seven times its length, within a minute in all. A fixed minute failed `damaged_block_is_fetched_again`, and a longer pause would hide the scrubber's cost from benchmarks of two minutes. Its gain was not measured by itself.
