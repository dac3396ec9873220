# One forged body stalled a follower for minutes

**Found by:** A model tester, on the unchanged programs.

**Symptom:** An upstream pushed an empty block with an unapproved parameter change of 16 MB. The follower, and the followers behind it, committed nothing for 195 s.

**Cause:** A pushed body is executed before its certificate arrives, and nothing checked the limits that bound that time.

**Fix:** A body with a change or with older rules waits for its certificate, and one above the cost limit is ignored.

**Test:** `pushed_body_with_a_change_older_rules_or_an_excessive_cost_is_not_executed` in `crates/workers/tests`.

**Cost:** A follower executes the block of a change only after its certificate, and sums the costs of each pushed body on its engine thread.
