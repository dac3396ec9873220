# A catch-up across two changes skipped the first checkpoint of the last epoch

**Found by:** A model tester of [the fix for the first checkpoint of an epoch](bug-restart-loses-first-checkpoint-of-epoch.md). For some pairs of heights it was a regression of that fix.

**Symptom:** A pruning validator was stopped during two changes, and caught up. It wrote the checkpoint of the intermediate epoch, but not that of the last one. A new follower with a trusted checkpoint and this upstream was still `recovering` after 30 s.

**Cause:** The checkpoint worker dropped every periodic job while it wrote another, and an idle chain selects the next height up to 18 minutes later.

**Fix:** The worker queues the newest job that is the first of its epoch, and starts it after the active checkpoint and its retention. A restore, or a job that arrives when none is active, discards the queued one.

**Rejected:** To replace the active job. Frequent changes could then abort every write.

**Test:** `first_checkpoint_of_the_newest_epoch_follows_the_active_one`, and the script `catch-up-skips-checkpoint-of-last-epoch`.

**Cost:** While a job is queued, commits save the old records for two states instead of one, which takes time and up to one more copy of the records in memory.
