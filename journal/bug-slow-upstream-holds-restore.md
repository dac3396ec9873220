# A slow upstream with the newest snapshot holds a follower back

**Found by:** A model tester, as a lead; a model developer reproduced it.

**Symptom:** A new follower restored 20 MB in 15 to 52 s from an upstream at 400 kB/s, and in 2 s if its fast upstream had the same checkpoint.

**Cause:** A follower takes the newest offer, and abandons it only after about 5 s without a chunk. It also asks the other upstreams for each chunk, but they lack that
checkpoint. A faulty upstream can always offer a newer one, and so cost about 5 s per chunk. Backfill pages already go to the fastest peer.

**Why it stays open:** No fix was built. A slow restore does not show whether the upstream or the own link is slow, so the follower would have to try each offer, remember its rate
and return to the best. A measurement before the choice would not stop an upstream that slows down afterwards.

**Cost:** None, since nothing was changed.
