# A slow node held the change proofs before a checkpoint

**Found by:** The review of [every loop of many calls](bug-slow-node-holds-call-loops.md).

**Symptom:** A Rust client with a checkpoint read a block from before the accumulator. Its first endpoint served all 100 earlier change proofs, one per call, although an honest one followed.

**Cause:** The loop asked only the node that had sent the block. Probes fetch only the proofs after the checkpoint.

**Fix:** A further endpoint joins after each `request_timeout`, and the first complete list counts.

**Test:** `slow_node_does_not_hold_the_changes_before_the_checkpoint`. Its first version, with delays of 375 ms, passed without the fix, probably because its proxy delayed the probes too.
