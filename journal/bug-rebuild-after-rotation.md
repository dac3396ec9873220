# A rebuilt validator could not connect after a key rotation

Found by a model tester of the operator's tools.

**Symptom.** After `recover vote-log` the chain did not resume if the intact validators had keys that are not in the genesis.

**Cause.** The command verified the change proofs of the exports and did not store them, so the node admitted only the keys of the genesis.

**Fix.** It stores them in `validators.dat` before it writes the vote log.

**Test.** `rebuilt_vote_log_has_no_lock_of_an_ended_epoch_in_any_order_of_the_exports` checks the stored epoch.

**Cost.** None.
