# A false predecessor blocked another submitter of a transaction at a follower

**Found by** a model tester of the fix for the [follower's order](bug-follower-reorders-after-upstream-failure.md).

**Symptom.** Someone who had a user's uncommitted bytes sent them to a follower 100 times a second, with a predecessor that did not exist. The user's own submission got `PredecessorMissing`.

**Cause.** The predecessor is not signed, and a repeated transaction shared the result of the open delivery, whatever that named. It also replaced the predecessor for resends.

**Fix.** Only submissions that name the same predecessor share a delivery. Resends keep the predecessor of the first accepted one.

**Test.** `a_false_predecessor_decides_neither_another_submission_nor_a_resend`, and `checks/reproductions/false-predecessor-blocks-other-submitter`.

**Cost.** In a cycle of followers, a transaction with an implied predecessor takes one more hop.
