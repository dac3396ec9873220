# A slow upstream held a restore through the snapshot's history

**Found by:** A model tester of the core, with a faulty upstream in front of the unchanged programs.

**Symptom:** A new follower stayed `recovering` for minutes although an honest upstream offered a complete snapshot. The faulty one had started its history earlier, and sent one of those blocks every 2 s.

**Cause:** The follower judged its sources only by their chunks, and only once the history was complete, assuming that any upstream has the history. The source chooses it.

**Fix:** The same rule now measures the blocks of the history first. Rejecting a history that is longer than needed would not suffice: an honest upstream with a later checkpoint may lack an exact one too.

**Test:** `follower_leaves_a_snapshot_whose_history_only_a_slow_upstream_has` in `crates/workers/tests/workers/follower.rs`.

**Cost:** If two honest upstreams offer different checkpoints and the history takes over 20 s, the follower may change its source, and then repeats the part that it had fetched.
