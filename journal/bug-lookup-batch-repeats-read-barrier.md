# Each lookup of a batch waited for a read barrier of its own

**Found by:** A model tester of the read barrier.

**Symptom:** A batch of 256 `getTransaction` calls for unknown IDs took 27 s with the latency of four regions.

**Cause:** The calls of a batch run one after another, and each started a new [barrier](bug-denial-before-partition-is-noticed.md).

**Fix:** They share the first one, which starts after all of them have arrived.

**Test:** `the_lookups_of_a_batch_share_one_read_barrier` in `crates/rpc/tests/end_to_end/negative_answers.rs`.

**Cost:** If that barrier fails, so does every negative answer of the batch.
