# One failed read destroyed an intact vote log

Found by a model tester of disk faults.

**Symptom.** A read of `votes.log` returned `EIO` once during a start. The node replaced the log and its locks, and with two of four validators affected the chain never resumed.

**Cause.** The frame reader reported `EIO` as damage, and a damaged log counts as lost.

**Fix.** A failed read is retried, and then fails the start with the file unchanged. A log that is really damaged is copied to `replaced-votes-<checksum>.log` before it is replaced.

**Test.** `failed_read_is_retried_or_fails_the_start_and_never_replaces_the_log` and `log_that_is_damaged_or_of_another_key_is_saved_before_its_replacement`.

**Cost.** A vote log with a permanently unreadable sector needs an operator.
