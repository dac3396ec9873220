# Refusing a flood starved a validator's execution

**Found by:** `fivefold_overload_keeps_the_goodput`, after rules version 6 had changed the block hashes and with them each seed's run. A model audit of the tests had predicted it.

**Symptom:** In a fivefold overload on two cores, one seed confirmed 6,053 tx/s of a capacity of about 9,700. The slowest validator executed up to 3 s late.

**Cause:** A validator's execution ran at nice 5, and its RPC threads at 0. Refusing the flood took the cores from the one thread that ends the overload. With four cores the same seed confirmed 13,725 tx/s.

**Fix:** Execution, and the checkpoint thread that shares its lock, have the normal priority, as on a follower. Over seeds 0 to 11 of `predict`, the mean goodput rose from 8,076 to 9,054 tx/s, and the lowest from 6,053 to 7,380.

**Test:** `fivefold_overload_keeps_the_goodput`, unchanged, on the prediction's model of the threads.

**Cost:** On a validator without a spare core, votes and relayed messages no longer precede execution. `critical-path.md` has what nice 5 had gained.

**Wrong guess:** The new weights of the inbox. The test failed without them too.

**Open:** A seed with one slow host still stays below 0.85 of the mean capacity: `each_seed_of_a_fivefold_overload_keeps_the_goodput`.
