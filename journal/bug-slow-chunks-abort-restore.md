# No restore ended if a chunk took more than 5 s

**Found by:** A model tester of [the fix for slow upstreams](bug-slow-upstream-captures-restore.md), as a lead; a model developer reproduced it.

**Symptom:** A new follower on a link of 150 kB/s received 21 MB in 140 s, and did not finish a snapshot of 6 MB. Its upstreams had different checkpoints. In a simulation,
a validator aborted 60 restores in a row.

**Cause:** The timeouts [follow the fastest peer](bug-catch-up-on-slow-link.md). A peer that lacks the checkpoint says so at once, even on a slow link. Each chunk request so expired after 1.5 s,
and the restore was aborted after 5 s while its next chunk was in transit.

**Fix:** Once every offer has failed, the timeouts of a restore allow for the longest response time of a chunk, including one that arrived after an abort. Using that time from the
first attempt would let a Byzantine source lengthen its own timeout while an honest one is available.

**Test:** `restore_ends_if_each_chunk_outlasts_the_restore_timeout_and_a_peer_lacks_the_checkpoint` in `crates/engine/tests/sync`.

**Cost:** On such a link each offer still fails once, and the follower then compares them: it was `active` after 117 to 133 s in five runs, of which the snapshot needs 40 s. After every offer has failed,
a Byzantine peer can raise the request timeout of a restore to 30 s, and the time until an abort to 62 s.

**What remained:** On a busy machine the script has missed its 140 s once. At 70 kB/s (`--slower-link`), a model tester's follower was not active after 240 and 300 s, and with equal checkpoint intervals only after 233 s. The machine was overloaded, and the cause was unknown.

**Second fix:** The follower aborted a restore to learn whether another upstream was faster. It now requests one chunk of each other upstream's checkpoint while the restore continues. The
timeouts follow the fastest chunk of any upstream, and it leaves a source only for one whose chunk took under 3 s, or half as long. On a busy machine, in one run each, the script took 61 s,
and 156 s at 70 kB/s. `follower_on_a_slow_link_finishes_its_first_restore_although_the_checkpoints_differ` covers it.

With equal checkpoints at 70 kB/s it still took 227 s, probably because concurrent chunks outlast the timeout's limit of 30 s. That limit no longer applies to a measured chunk time; the script then took 179 s.
