# One client fills a follower's space for post-dated transactions

**Found by:** A model, in [a reading of the limits](shared-limits.md); a model developer reproduced it.

**Symptom:** One client sent post-dated payments with 243 MB of memos from 200 signers, at the default rate. Another address then got `RateLimited` for one such payment.

**Cause:** A follower keeps 256 MiB of post-dated transactions for all clients together. Current transactions have their own space.

**Why it stays open:** A reserve at the follower was considered and not built. By reading, the validator's pool admits about as many bytes from its own clients, and has shares only per origin and signer.
It would refuse what the reserve admits. The feed does not tell it the client.

**Test:** `checks/known_issues/post-dated-flood-fills-follower`.
