# A restored backup could be adopted after a move

Found by a model tester of the storage fixes.

**Symptom.** Three of four validators restored backups and waited for their handshakes. They were then moved and adopted by the runbook, and forked the chain.

**Cause.** A start on a copied log wrote nothing until its handshake ended, so the second copy could not be told from the first.

**Fix.** The start logs the assumed rollback at once. A copy of that log is rolled back for good, and adoption refuses it. A backup that is adopted without a
second copy remains the operator's false statement.

**Test.** `a_start_on_a_copy_logs_that_before_any_answer`, with `mark_of_a_copy_survives_a_restart_but_no_other_copy_or_rollback`.

**Cost.** A home that is moved, started without a quorum, and moved again cannot be adopted; the first copy still can.
