# `localnet` did not resume after a removal

Found by a model tester of the operator's tools.

**Symptom.** `localnet --data-dir` timed out on a chain from which a validator had been removed.

**Cause.** It waited for every validator of the genesis to become active.

**Fix.** It reads the newest set from the homes. A removed validator still starts, but is neither awaited nor offered to clients.

**Test.** `localnet_resumes_after_the_removal_of_a_validator`.

**Cost.** None.
