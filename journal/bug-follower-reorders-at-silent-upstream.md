# A follower reordered a signer's transactions when it left a silent upstream

**Found** by a model tester of the RPC fixes: about 30 of 100 transfers executed before earlier ones.

**Cause.** Each open batch waited out its own 700 ms, while new batches went to the next upstream as soon as the first was suspended or had fallen
behind.

**Fix.** At the first timeout, all open batches of that upstream fail over, in order. After any change of the preferred upstream, new batches wait for
the open ones.

**Test.** `the_open_attempts_on_a_silent_upstream_fail_over_together_and_in_order` and `new_batches_go_to_another_upstream_only_after_the_open_ones`
in `crates/follower/src/forwarding/`.

**Cost.** A change of the upstream delays new submissions by a round trip, or by up to 700 ms for each silent upstream.
