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

**Second cause:** The script then still failed in about half of its runs, at a lag of 13 blocks. From there the votes of the others name blocks of the node's window, which it pulled and
repaired although it had shed their gossip. Each repair timed out on the full link and went to every peer, and block sync fetched the block once more.

**Second fix:** A node that sheds work sends no announcement or repair request, nor for 1 s and a block interval after it has caught up, because it missed the gossip of those blocks too.
`node_that_sheds_work_reconstructs_no_block_until_it_resumes` in `crates/engine/tests/catch_up.rs` shows it.

**Cost:** After a timeout the window takes a few round trips to grow again. A validator that has just caught up votes only for the blocks that it can rebuild without a request, for that second.
