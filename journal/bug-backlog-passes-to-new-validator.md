# A removed flooder's backlog passed to another validator

**Found by** a model's reading of the fix for the [gossip flood](bug-gossip-flood-backlog.md), and reproduced in a unit test.

**Symptom.** After a set change, the gossip of the validator that got the flooder's index waited behind up to 32 MiB of the flood, and its share of the pool was used up.

**Cause.** The pool and the queues of unverified gossip outlast an epoch, but named origins by their index in the set.

**Fix.** They use the mesh index, which belongs to one key for good.

**Test.** `backlog_of_a_removed_origin_does_not_pass_to_the_validator_that_gets_its_index`.

**Cost.** None. A removed origin keeps a share until its backlog has committed or expired.
