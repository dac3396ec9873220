# `check` exited with 0 after it had verified almost nothing

**Found by:** A model tester of the manual, on the unchanged programs.

**Symptom:** Against a healthy follower with the default limits, it verified 11 to 549 of 4,800 to 12,000 confirmations, and printed "Violations: none".

**Cause:** The first `RateLimited` ended the reads of headers, or skipped a body. The exit code depended only on violations.

**Fix:** A read waits while it is rate limited, for up to 60 s. Any confirmation that remains unchecked makes the exit code 1.

**Test:** `check_waits_for_a_rate_limit_and_fails_for_confirmations_that_it_cannot_read`.

**Cost:** A check whose sources have all pruned some confirmed blocks now fails.
