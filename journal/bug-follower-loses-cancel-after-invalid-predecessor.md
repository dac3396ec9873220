# A follower never delivered a cancel whose predecessor was invalid

**Found by** a model tester of the fix for an [expired predecessor](bug-follower-loses-cancel-after-expired-predecessor.md).

**Symptom.** The first upstream was paused. A payment that could not pay its fee and a cancel-all that named it were both `pending`, and the cancel expired on a healthy chain.

**Cause.** Each resend repeated the named predecessor. The silence of the first upstream also hid the second one's refusal from the follower itself.

**Fix.** A delivery keeps the refusals behind a silence. A predecessor that was reported as `pending` and is then refused for good is replaced by its own, until an upstream accepts it.
That applies only to the successors that were already submitted.

**Tests.** `a_pending_predecessor_that_turns_out_invalid_is_replaced_by_its_own` and `a_silent_upstream_hides_a_refusal_only_from_the_client`;
`checks/reproductions/follower-loses-cancel-after-invalid-predecessor`.

**Cost.** The successor waits for the follower's first resend, 800 ms later, and [no longer for its second](bug-follower-delays-cancel-after-invalid-predecessor.md). If the predecessor can pay after all, it may execute after it.
