# A new follower with a trusted checkpoint could not start after a change

**Found by:** A model tester of the operator's tools.

**Symptom:** Behind upstreams that prune, it was still `recovering: height 0` after 60 s. Without `follower.trusted_checkpoint` it was ready after 1 s.

**Cause:** It restores no snapshot below the trusted epoch, and an idle chain with a large state writes the next checkpoint up to 18 minutes later.

**Fix:** The default schedule selects the first multiple of the interval in each epoch. It never selects the block of a change, because a node that starts from that checkpoint would not know of the change, and would select other heights than its peers.

**Not built:** A restore below the trusted epoch with a block proof. It would change what a follower trusts.

**Test:** `first_multiple_of_each_epoch_is_selected`, and the script `trusted-checkpoint-blocks-new-follower`, in which the follower is now ready after 7.6 s.

**Cost:** Up to one more checkpoint for each change.

**Limit:** The follower still waits for that multiple, and so for as long as the chain is stalled or halted before it.

A restart during that write [lost the checkpoint](bug-restart-loses-first-checkpoint-of-epoch.md).
