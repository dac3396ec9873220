# A follower delayed a cancel whose predecessor was invalid

**Found by** a model tester of the follower's order. It remained of the [lost cancel](bug-follower-loses-cancel-after-invalid-predecessor.md).

**Symptom.** A follower's only upstream paused for 1 s. A raw call had a payment that could not pay its fee, and a cancel-all that named it. The cancel was confirmed after 3.3 s,
and after 1.7 s without the payment.

**Cause.** Both were `pending`. The follower learned of the payment's refusal at its first resend, and sent the cancel without that predecessor only at its second.

**Fix.** A `pending` transaction that passes a refused one is resent at once. The cancel takes 1.7 s.

**Test.** `a_pending_predecessor_that_turns_out_invalid_is_replaced_by_its_own`, and `checks/reproductions/follower-delays-cancel-after-invalid-predecessor`.

**Cost.** None.
