# Expired post-dated transactions stalled the chain

**Found by** a model tester of the core, in the fix for the [empty blocks](bug-expired-post-dated-empty-blocks.md).

**Symptom.** 900,000 post-dated transfers of 100,000 accounts expired together, at no cost. Four healthy validators then committed one block in 20 s.

**Cause.** Each selection passed over all expired entries on the engine thread, with a lookup and an insertion in two trees for each. That made every
proposal late, and a commit removed only 4,096 entries.

**Fix.** The selection filters expired entries before any lookup. After a commit, the engine removes all that have expired, in steps of 1,024 between other events.

**Test.** `one_commit_leads_to_the_removal_of_all_expired_transactions`, and `checks/reproductions/expired-post-dated-stall`.

**Cost.** 8 more bytes per post-dated entry.
