# An interrupted start hid a rollback

Found by a model tester of disk faults.

**Symptom.** An overwritten vote log was detected by its marker, but after a kill during that start the next one trusted the log, and the validator voted without a bound.

**Cause.** A log that had no marker of its own deleted all markers to create one, before the frame with the rollback was durable.

**Fix.** The other markers are removed only after that frame and the new marker's name are durable. Sequence numbers also continue above every marker after a lost log, so any
marker that is ahead now proves a rollback, not only the log's own.

**Test.** `rollback_that_only_another_marker_shows_survives_any_crash` and `backup_from_before_a_lost_log_is_a_rollback`.

**Cost.** None measurable: two directory listings at each start.
