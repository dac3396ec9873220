# Catching up never ended on a slow link

**Found by:** A model tester, on the unchanged programs.

**Symptom:** A validator fell further behind on a link with three times the chain's byte rate, and restored no snapshot at 20 Mbit/s.

**Cause:** A fixed window of requests took longer than the fixed timeout of 1.5 s. Each request was repeated while its answer was queued, and late
chunks were discarded.

**Fix:** Late answers count. The window shrinks to what arrives in 750 ms, and to two requests after a timeout. The timeout is at least twice the response
time of the fastest peer, so a lying one cannot lengthen it while an honest one answers. A node that stays a few blocks behind for 3 s, where it
receives both the gossip and the blocks, sheds the gossip until it is at the tip.

**Test:** `block_sync_ends_on_a_link_that_is_a_quarter_faster_than_the_chain` and `restore_ends_if_each_transfer_takes_longer_than_the_request_timeout`
in `crates/engine/tests/sync`, and `small_lag_that_persists_sheds_work` in `crates/engine/tests/catch_up.rs`.

**Still open:** The script passed three times with this fix. After the later changes to gossip it failed in two of three runs: the link stays full, and the lag stays at 13 blocks.
The cause is not traced. Begin with what a node that sheds gossip still receives, pulls and repairs.

**Cost:** After a timeout the window takes a few round trips to grow again.
