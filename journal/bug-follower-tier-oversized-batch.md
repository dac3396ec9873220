# A follower exceeded the batch limit of its upstreams

**Found** by a model tester of the followers: validators disconnected a follower that served another follower.

**Cause.** A batch below 256 KiB took one more whole submission, of up to 2,048 transactions.

**Fix.** A submission that does not fit is a batch of its own.

**Test.** `a_batch_never_exceeds_its_largest_submission_or_the_batch_size` in `crates/follower/src/forwarding/tests.rs`.

**Cost.** Some batches are smaller.
