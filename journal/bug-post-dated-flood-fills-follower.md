# One client fills a follower's space for post-dated transactions

**Found by:** A model, in [a reading of the limits](shared-limits.md); a model developer reproduced it.

**Symptom:** One client sent post-dated payments with 243 MB of memos from 200 signers, at the default rate. Another address then got `RateLimited` for one such payment.

**Cause:** A follower keeps 256 MiB of post-dated transactions for all clients together. Current transactions have their own space.

**Fix:** The follower and the validator each leave [the last part of that space](fair-queue.md) to addresses that hold little. A reserve at the follower alone would not do, because the validator's pool admits
about as many bytes, so the feed now names the client.

**Tests:** `post_dated_flood_leaves_space_to_another_client`, `post_dated_flood_of_many_signers_leaves_space_to_another_client`.
