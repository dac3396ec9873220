# A follower did not learn of a snapshot that its upstream had restored

**Found by:** A model tester of the clients' record.

**Symptom:** The chain stood at a halt height with a checkpoint, and an upstream restored exactly that snapshot. Its follower stayed `stalled` at an old height.

**Cause:** The feed published only commits, and a follower requests no block above the certificates that it has got.

**Fix:** The feed also pushes the certificate of a restored snapshot, and greets new connections with it.

**Test:** `follower_reaches_the_last_height_after_its_upstream_has_restored_a_snapshot_of_it` in `crates/cli/tests/followers/main.rs`.

**Cost:** None.
