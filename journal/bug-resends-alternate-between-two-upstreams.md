# Two faulty upstreams censored a follower whose third was honest

**Found by:** A model tester of followers, on the unchanged programs behind proxies.

**Symptom:** Two upstreams accepted one signer's payments and dropped them. All resends alternated between the two, and the payments expired.

**Cause:** A resend avoided only the last upstream that had accepted it. Five resends with doubling intervals could not have covered eight upstreams within a usual window either.

**Fix:** Each transaction keeps the order in which upstreams accepted it, and a resend prefers one that has not, then the least recent. The interval doubles only once every upstream has had a turn.
The retry behind missing predecessors uses their order too, because it went back to the upstream that had accepted and then denied them.

**Test:** `resends_reach_every_upstream_before_the_timeout_doubles` and `successor_is_retried_at_another_upstream_than_the_one_that_denies_its_accepted_predecessor`.

**Cost:** 8 bytes per unconfirmed transaction. With `n` upstreams, one that never commits is resent `n - 2` more times. Each faulty upstream before the honest one still costs 800 ms.
