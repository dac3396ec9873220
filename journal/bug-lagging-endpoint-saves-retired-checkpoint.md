# A checkpoint had a replaced set although a current endpoint was listed

**Found by:** A model tester of the clients, in the fix of `bug-outdated-reads-without-notice.md`.

**Symptom:** With a first endpoint less than 5 s behind a change, or further behind and a slow local clock, `validators list --save-checkpoint` saved the set with the removed key.

**Cause:** `fetch_checkpoint` took the changes from the first endpoint, and judged that only by the local clock.

**Fix:** It takes the changes of every endpoint.

**Test:** `checkpoint_has_the_newest_set_of_all_endpoints`.

**Cost:** It waits for the timeouts of silent endpoints.
