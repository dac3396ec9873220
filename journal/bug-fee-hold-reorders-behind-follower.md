# A follower of a follower reorders payments in a fee hold

**Found by:** A model developer of the scripts for open bugs, from a reading of the code and the journal. `fee-hold-reorders-behind-follower`
reproduces it.

**Symptom:** Through a follower whose upstream was a follower with four upstreams, the transfers of 10 and 12 of 25 newly paid accounts executed out
of call order, in two runs.

**Cause:** The feed does not carry the state of [the hold](bug-fee-hold-reorders-payments.md). The inner follower offers each refused transfer to its
upstreams in turn, while the first may accept later ones.

**Possible fix, not tried:** Mark a forwarded transaction whose hold has not ended, and ask only the first upstream about it. That changes the wire
format of the feed.
