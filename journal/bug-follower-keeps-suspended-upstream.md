# A follower prefers a suspended upstream to its neighbour

**Found by:** A model tester of [the fix for route changes](bug-follower-stalls-during-route-change.md). The bug is older than that fix.

**Symptom:** In a chain of followers, the link from the first to its validator is congested. Each payment goes there first, and takes 800 ms instead of 80 ms.

**Cause:** An upstream whose shortest route has the own ID ranks below a suspended one, although it may forward through another route.

**Tried:** Ranking it above the suspended ones. One of two runs then had a median of 1,360 ms. The neighbour sends the batch back, and by reading, that copy waits for the open
batch after each change of the preferred upstream. Both followers timed out and suspended each other. A fix must let such copies pass, or tell the neighbour first.

**Cost:** None, since nothing was changed.
