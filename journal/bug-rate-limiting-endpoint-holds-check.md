# One endpoint that only answered `RateLimited` held `check` for a minute per 16 heights

**Found by:** A model tester of [the fix that made `check` wait for rate limits](bug-rate-limited-check-succeeds-unverified.md), which caused it.

**Symptom:** With three honest endpoints and one such proxy, the command was at height 32 of 100 after 90 s.

**Cause:** Each read had its own 60 s. After them the error counted as a height before a snapshot, so the next reads began. A body also waited for one holder before it asked another.

**Fix:** The 60 s belong to the node, and restart with each read that it serves. After them its chain is reported as unchecked. A body is asked of every holder before any wait.
The tester's script now takes 60 s at any chain length.

**Limit:** A node that serves one read a minute, like one that answers each just before the request timeout, still slows the command. It cannot be told from a low limit; leave it out of `--endpoints`.

**Test:** `node_that_only_refuses_costs_one_timeout_and_none_beside_another_source`.

**Cost:** None.
