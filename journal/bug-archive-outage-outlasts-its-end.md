# Reads failed for up to 5 s after an archive had returned

**Found by:** A model's trace of the `InternalError` answers in `checks/reproductions/replace-everything`.

**Symptom:** Ready nodes answered lookups of confirmed payments with `InternalError`, 2 and 27 times in two runs.

**Wrong guess:** That a replaced disk or archive was incomplete. The script pauses the bucket for 2 to 8 s, and each series of errors began with a read that had waited 5 s.
Such an answer is documented, and the client asks another node.

**Cause:** After that timeout, every read failed at once for 5 s, also if the bucket had returned meanwhile.

**Fix:** In those 5 s one read at a time gets the short timeout of 0.5 s, and its success ends them.

**Test:** `first_read_after_an_outage_succeeds` fails without the fix.

**Cost:** During an outage, one client at a time waits 0.5 s for its error.
