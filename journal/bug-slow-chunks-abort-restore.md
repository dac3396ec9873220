# No restore ended if a chunk took more than 5 s

**Found by:** A model tester of [the fix for slow upstreams](bug-slow-upstream-captures-restore.md), as a lead; a model developer reproduced it.

**Symptom:** A new follower on a link of 150 kB/s received 21 MB in 140 s, and did not finish a snapshot of 6 MB. Its upstreams had different checkpoints. In a simulation,
a validator aborted 60 restores in a row.

**Cause:** The timeouts [follow the fastest peer](bug-catch-up-on-slow-link.md). A peer that lacks the checkpoint says so at once, even on a slow link. Each chunk request so expired after 1.5 s,
and the restore was aborted after 5 s while its next chunk was in transit.

**Fix:** Once every offer has failed, the timeouts of a restore allow for the longest response time of a chunk, including one that arrived after an abort. Using that time from the
first attempt would let a Byzantine source lengthen its own timeout while an honest one is available.

**Test:** `restore_ends_if_each_chunk_outlasts_the_restore_timeout_and_a_peer_lacks_the_checkpoint` in `crates/engine/tests/sync`, and `checks/known_issues/slow-chunks-abort-restore`.

**Cost:** On such a link each offer still fails once, and the follower then compares them: it was `active` after 117 to 133 s in five runs, of which the snapshot needs 40 s. After every offer has failed,
a Byzantine peer can raise the request timeout of a restore to 30 s, and the time until an abort to 62 s.

**Still open:** On a busy machine the script has missed its 140 s once. At 70 kB/s (`--slower-link`), a model tester's follower was not active after 240 and 300 s, and with equal checkpoint intervals only after 233 s. The machine was overloaded, and the cause is unknown.
