# A lagging node refused a released nonce finally

**Found by:** A model tester of the read barrier.

**Symptom:** A signer that reused a nonce after the end of its window got `InvalidTransaction` from a validator that lagged 300 ms, 20 of 20 times.

**Cause:** The refusal was decided before the [read barrier](bug-denial-before-partition-is-noticed.md), and only the search for the ID was repeated after it.

**Fix:** An uncommitted transaction with a used or contested nonce is held like one that cannot pay, and submitted again after the barrier. If a later
transaction of its signer has been accepted meanwhile, it names itself as its predecessor, so that it can only be refused. A follower has no replay set, so it then takes the refusal of its upstreams if none accepts.

**Test:** `a_refusal_for_the_nonce_is_final_only_if_it_is_repeated_after_a_read_barrier` in `crates/rpc/tests/end_to_end/negative_answers.rs`.

**Cost:** Later transactions of the signer on that connection wait for that barrier. A resend of a committed transaction is not held.
