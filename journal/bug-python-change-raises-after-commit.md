# Python's `submit_change` could raise after the change had committed

**Found by** a model tester, in the client's code.

**Symptom.** An endpoint that answered `NodeBehind` for 1 s after it had shown the change proof made the call raise `NodeBehindError`.

**Cause.** The binding read the new parameters only once. `submit_validator_change` had the same mistake: one failed call ended it, although a node had accepted the change.

**Fix.** `wait_for_parameters` repeats the read for `change_timeout`. After an acceptance, only the proof, a fork or `change_timeout` ends a submission.

**Test.** `submitted_change_outlasts_errors_after_its_acceptance`.

**Cost.** If all endpoints fail after an acceptance, the call ends after `change_timeout` instead of at once.
