# A healthy node claimed to rebuild its index

**Found** by a model tester of the RPC server: up to 2% of the final refusals became "the transaction index is being rebuilt".

**Cause.** The index was checked for the engine's height before the wait for that height.

**Fix.** The shared search waits first.

**Test.** `a_refusal_at_a_height_that_is_not_yet_dispatched_waits_for_it` in `crates/rpc/tests/end_to_end/negative_answers.rs`.

**Cost.** Such a refusal waits until its height is dispatched.
