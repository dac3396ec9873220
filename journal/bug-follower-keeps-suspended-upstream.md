# A follower preferred a suspended upstream to its neighbour

**Found by:** A model tester of [the fix for route changes](bug-follower-stalls-during-route-change.md). The bug is older than that fix.

**Symptom:** In a chain of followers, the link from the first to its validator was congested. Each payment went there first, and took 800 ms instead of 80 ms.

**Cause:** An upstream whose shortest route has the own ID ranks below a suspended one. The neighbour never learned of the suspension, so its shortest route stayed that through the congested link.

**Tried:** Ranking it above the suspended ones. One of two runs then had a median of 1,360 ms. The neighbour sends the batch back, and by reading, that copy waits for the open
batch after each change of the preferred upstream. Both followers timed out and suspended each other.

**Fix:** A follower announces a route through a suspended upstream with its own ID 16 more times. The neighbour then turns to its other route, and only its next announcement makes the first follower
send to it. The messages are unchanged. The script had a median of 80 to 83 ms in five runs.

**Test:** `chain_of_followers_forwards_away_from_a_suspended_validator` in `crates/follower/src/upstream/routes.rs`.

**Cost:** The batches until the next heartbeat still wait 700 ms, also each time the suspension ends. Behind a suspended upstream, a chain of followers is `stalled` from 48 instead of 64.
