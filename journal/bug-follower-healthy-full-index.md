# A follower that refused every submission was healthy

**Found** by a model tester of the followers: with a full index volume, `/healthz` and `/readyz` stayed 200.

**Cause.** Health read only the phase.

**Fix.** It also runs the index search that a submission must pass, and reports `indexing`. `getStatus` says `syncing` meanwhile, so that a client
that waits for `active` after a restore is not refused.

**Test.** `a_follower_forwards_a_transaction_only_if_its_index_covers_the_window` in `crates/rpc/tests/end_to_end/index_rebuild.rs`, and the readiness
test in `health.rs`.

**Cost.** One index search for each health check.
