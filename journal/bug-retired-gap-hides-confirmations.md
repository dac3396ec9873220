# A payment below a follower's gap could not be confirmed once its epoch was retired

**Found by** a model tester of the [links for retired epochs](bug-retired-keys-forge-unlinked-block.md), which caused it.

**Cause.** The client needed the headers of the gap, and no RPC method serves those of pruned blocks.

**Fix.** Where no endpoint has the links, the certificate suffices. It is [part of the same change](bug-retired-links-exceed-rate-limit.md) as the shorter range of links.

**Test.** `old_payment_of_a_retired_epoch_is_confirmed_without_the_later_blocks`.

**Cost.** Retired keys can forge such a block, which is a known issue.
