# A slow upstream with the newest snapshot held a follower back

**Found by:** A model tester, as a lead; a model developer reproduced it.

**Symptom:** A new follower restored 20 MB in 15 to 52 s from an upstream at 400 kB/s, and in 2 s if its fast upstream had the same checkpoint.

**Cause:** A follower takes the newest offer, and [left it](bug-slow-upstream-captures-restore.md) only after a sample of 10 s, although the first chunks show the rate. It also asks the other upstreams
for each chunk, but they lack that checkpoint.

**Fix:** In the first 10 s of a restore, where a switch loses little, the follower decides at each chunk, from 1.5 s after the history on. The script then took 7 s in each of five runs.

This shortens the delay and does not remove it: a slow source still costs its first chunks and 1 s, and a restore that ends within 20 s is not left. A race of the offers before the choice was not
built. It would miss an upstream that connects a moment later, and let a fast one win with an old checkpoint.

**Test:** `follower_leaves_the_snapshot_of_a_slow_upstream` in `crates/workers/tests`, whose limit is now 8 s instead of 25 s. `follower_leaves_the_snapshot_of_an_upstream_that_slows_down` covers the later samples.

**Cost:** A pause of the source among the first chunks can cause a needless switch.
