# Forged signatures slowed all submissions of a follower

**Found by** a model's reading of the forwarder ([fair-queue.md](fair-queue.md)). The slowdown was not measured.

**Cause.** One thread verifies the calls of all clients in common batches. One forged signature makes its batch several times dearer, and nothing limited their number.

**Fix.** A client that has sent one is isolated for 5 s, as on a validator. Its calls are verified in a batch of their own, and all isolated clients share 500 signatures a second, with a burst of 128. Further calls get `RateLimited`.

**Test.** `forged_signatures_are_verified_at_a_bounded_rate_that_limits_no_other_client`. Without the fix all 300 forged signatures are verified, with it 129.

**Cost.** Honest users of the forger's address share that rate. A client's first forged call still slows one common batch.
