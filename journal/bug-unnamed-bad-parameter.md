# `InvalidParams` did not name a bad value

**Found** by a model tester of the RPC server: `depth: -1` gave only a line and a column.

**Cause.** Serde's message has no path.

**Fix.** `serde_path_to_error` adds it.

**Test.** `invalid_params_names_the_member_with_a_bad_value` in `crates/rpc/tests/end_to_end/envelopes.rs`.

**Cost.** One more dependency.
