# A restarted node served its old state while it installed a snapshot

**Found by** the `replacements` scenario of `.ci/run`.

**Symptom.** A validator with an erased disk answered `getAccount` at height 27, although 198 had been shown before its start. Its log has the phase `Active` at height 200,
and the restore of that height 227 ms later.

**Cause.** The engine's height advances when it queues `ExecutionJob::FinishRestore` or `Commit`. The node then left `recovering`, which is all that keeps RPC from the old state,
before the execution thread had performed that job. Block sync had the same gap, of one block, and so had followers.

**Fix.** RPC, the feed and the health checks read the phase through `PublishedStatus`. It stays `recovering` or `syncing` until the state has the height at which the engine
left that phase, and the height of `getStatus` is at most that of the state. The replay of a start ends before RPC listens.
An event from the worker would have put the same rule into two engines and every simulated driver.

**Test.** `node_recovers_only_when_the_state_has_the_height_of_the_engine` in `crates/node/tests/cluster.rs`, and `checks/reproductions/old-state-served-during-restore`.

**Cost.** A node reports the end of its recovery later, by the time that it takes to install the state.

**The script no longer reaches its trigger,** and ends with "no restore". The validator now fetches the 180 blocks in about 250 ms, by the code while it still collects manifests. The test in `cluster.rs` still applies.
