# Post-dated gossip of a few origins took all the space

**Found by** a model's reading of the shares ([fair-queue.md](fair-queue.md)), and shown by a unit test.

**Symptom.** After a flood through other validators, a node refused the first post-dated transaction of its own client with `MempoolFull`.

**Cause.** An origin may hold eight times the free space, so each flooding origin leaves a ninth. Seven leave nothing of 1.3 million.

**Fix.** In the last 1/32 of that capacity, an origin may hold only 1/32 of what is free. The rule is the same for local clients and for gossip, so the other pools take what a node accepts.
By calculation, 33 flooding origins leave a third of that reserve, and each further origin gets about 400 transactions.

**Test.** `post_dated_gossip_leaves_space_to_a_local_submission`.

**Cost.** Large origins stop at 97% of the capacity. Their own clients already stopped at 90%.
