# Several used nonces got a signer's valid payments refused

**Found by** a model tester of the fix for [one used nonce](bug-used-nonce-predecessor-blocks-signer.md). The predecessors caused it.

**Symptom.** With several such transactions in flight to an endpoint that paused, 20 of 20 later payments got `PredecessorMissing` over 10 s.

**Cause.** A transaction that could pay passed only its direct predecessor, and was refused if another invalid one preceded that.

**Fix.** It passes all that the same call has refused as invalid.

**Test.** `transaction_that_can_pay_passes_a_run_of_invalid_ones_in_one_resend`, and `checks/reproductions/used-nonces-refuse-payments`.

**Cost.** None.
