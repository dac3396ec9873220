# A follower refused the second transfer of a user who had just been paid

**Found** by a model tester of the followers, in the fix that keeps a signer's order across upstreams. The first upstream lagged by 1.1 s.

**Cause.** One round of all upstreams answered for every open call of the signer, also if a further upstream had accepted it. The later calls then asked only the lagging one, and its refusal was final.

**Fix.** Only a refusal for the fee answers for the later calls.

**Cost.** Behind a lagging upstream, a signer's held calls take their rounds one after the other.

**Test.** `an_accepted_exclusive_submission_covers_no_later_call` in `crates/rpc/src/submission/signer_order.rs`.
