# A restarted node serves its old state while it installs a snapshot

**Found by** the `replacements` scenario of `.ci/run`, which it can fail. **It is still open.**

**Symptom.** A validator with an erased disk answered `getAccount` at height 27, although 198 had been shown before its start. Its log has the phase `Active` at height 200,
and the restore of that height 227 ms later.

**Cause.** `finish_restore` in `crates/engine/src/pipeline/commit.rs` queues `ExecutionJob::FinishRestore`, and advances the engine's height at once. The node then leaves `recovering`,
which is all that keeps RPC from the old state, before the worker has replaced that.

**Possible fix, not tried.** Stay `recovering` until the worker reports the replacement, on validators and followers.

**Test.** `checks/known_issues/old-state-served-during-restore`.

**Cost.** None, since nothing was changed.
