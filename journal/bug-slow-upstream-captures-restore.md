# A slow upstream kept a follower in its restore

**Found by:** A model tester, on the unchanged programs.

**Symptom:** One upstream offered the newest checkpoint, and sent a chunk every 3.7 s. Each restore took 190 s, and the next one had the same source.

**Cause:** Any chunk within 5 s counted as progress, and no other upstream had that checkpoint.

**Fix:** A follower measures the rate of the chunks over 10 s. It aborts the restore if the rest would take 20 s more than twice the estimate for an upstream that has that height and has neither
offered nor served this checkpoint. It then chooses the offer with the lowest estimate. That of an untried upstream is zero, and each switch more than doubles it. A minimum rate would instead abort every restore on a slow link.

**Test:** `follower_leaves_the_snapshot_of_a_slow_upstream` in `crates/workers/tests`, and `slow_link_or_an_upstream_without_a_snapshot_causes_few_switches` in `crates/engine/src/sync`.

**Cost:** If honest upstreams offer different checkpoints and a restore is long, the follower loses 10 s and one download of the history for each but the last.
An upstream that offers no snapshot causes that loss 5 times in a restore of 1,000 s.
