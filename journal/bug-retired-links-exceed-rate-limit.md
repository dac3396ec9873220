# Reads of a retired epoch overloaded the node, and failed below a gap

**Found by** a model tester of the [links for retired epochs](bug-retired-keys-forge-unlinked-block.md), which caused both.

**Symptom.** Eight commands that read a block 1,500 heights below the end of a retired epoch made 45 of 48 fail with `RateLimited`. A payment below a follower's
gap could no longer be confirmed (`retired-gap-hides-confirmations`).

**Cause.** Each process fetched one header per height for a read within 4,096 heights of the end, and no RPC method serves headers in bulk or of pruned blocks.

**Fix.** That part is undone: a read needs links only in the last 64 heights. An expiry still needs them at any distance, with half as many requests in flight.
Where no endpoint has the links, the certificate suffices.

**Tests.** `read_far_below_the_end_of_a_retired_epoch_fetches_no_links` and `old_payment_of_a_retired_epoch_is_confirmed_without_the_later_blocks`.

**Cost.** Retired keys can forge those reads again, which is a known issue.
