# A node denies a payment until it notices a partition

**Found by:** A model developer of the scripts for open bugs, from a reading of the code and the journal. `denial-before-partition-is-noticed`
reproduces it.

**Symptom:** A follower whose link discarded all bytes answered `unknown` for a confirmed payment until 2.0 s after the cut, and then `ChainStalled`.

**Cause:** Since [the first fix](bug-cut-off-node-denies-payment.md), `unknown` needs the phase `active`, which lasts for 2 s after the last block.

**Possible fix, not tried:** Delay `unknown` until a block that is newer than the call has committed, as the fee hold does. Each such lookup then
costs about one commit latency.
