# `query block` did not warn in a stall

Found by a model tester of the operator's tools.

**Symptom.** In a stall every read but `query block` had `outdated` and a warning.

**Cause.** The command did not use the function that prints a read of the latest state.

**Fix.** It does so if no height is given.

**Test.** `follower_without_an_upstream_serves_reads_that_are_marked_as_outdated`.

**Cost.** None.
