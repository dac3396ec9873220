# A slow upstream with the newest snapshot holds a follower back

**Found by:** A model tester, as a lead; a model developer reproduced it.

**Symptom:** A new follower restored 20 MB in 15 to 52 s from an upstream at 400 kB/s, and in 2 s if its fast upstream had the same checkpoint.

**Cause:** A follower takes the newest offer, and [leaves it](bug-slow-upstream-captures-restore.md) only after 10 s, if over 20 s remain. It also asks the other upstreams for each chunk, but they lack that
checkpoint. A faulty upstream can always offer a newer one. Backfill pages already go to the fastest peer.

**Why it stays open:** That fix bounds the delay and does not remove it. A slow restore does not show whether the upstream or the own link is slow, so the follower
has to try each offer. A measurement before the choice would not stop an upstream that slows down afterwards.

**Test:** `checks/known_issues/slow-upstream-holds-restore`.

**Cost:** None beyond that of the other fix.
