# A cancel or a cancel-all misses an aliased order

**Found by:** A model developer of the scripts for open bugs, from a reading of the code and the journal. `cancel-misses-aliased-order` reproduces it.

**Symptom:** After a failed replacement of bid 1 by 20, the bid filled although the chain had ended: once with a cancel of 20 that eight later failed
replacements by 20 overtook, and once with a cancel-all from 20.

**Cause:** An ID keeps the [aliases](bug-replacement-chain.md) of only eight orders, and `set_alias` drops the oldest without cancelling its order. A
cancel-all compares `from_order_id` with order IDs only.

**Possible fix, not tried:** Cancel an order whose alias is evicted while a cancel for it can still be valid, and let a cancel-all also scan the
signer's alias keys from `from_order_id`, within its work limit. Both change execution results.
