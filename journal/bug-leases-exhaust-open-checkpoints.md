# Three peers can hold every checkpoint lease

**Found by:** A model's review of [the leases](bug-evicted-checkpoint.md). **Open.**

**Symptom:** Three peers each read a deleted checkpoint once a minute. A fourth peer's restore from that node must then end within two checkpoint intervals, or start again.

**Why no fix exists within a bound on the disk:** Let a node keep `k` deleted checkpoints, and let `k + 1` peers read different ones at the same slow rate. It must close one.
In one execution that reader is honest and the others are Byzantine, in another the reverse, and the node receives the same requests in both. Only `k > f` protects every honest reader, which is 34 copies of the state with 100 validators.

**Test:** `peers_that_hold_every_lease_close_no_checkpoint_of_another` is an expected failure.
