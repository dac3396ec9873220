# Several used nonces get a signer's valid payments refused

**Found** by a model tester of the fix for [one used nonce](bug-used-nonce-predecessor-blocks-signer.md). It is a regression of the predecessors, and **still open**.

**Symptom.** With several such transactions in flight to an endpoint that pauses, 20 of 20 later payments got `PredecessorMissing` over 10 s.

**Cause, by reading.** `record_valid_successor` in `crates/client/src/routing/streams/predecessors.rs` voids one predecessor per refusal, and a transaction has three refusals.

**Possible fix, not tried.** Void the whole run of invalid predecessors at once.

**Test.** `checks/known_issues/used-nonces-refuse-payments`.

**Cost.** None, since nothing was changed.
