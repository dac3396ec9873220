# Expired transactions made every block empty

**Found by:** A model tester, on the unchanged programs.

**Symptom:** 500,000 post-dated transfers with a window of 1 ms expired together, at no cost, and all proposers then built empty blocks.

**Cause:** Expired entries counted toward the selection's limit of 65,536 skips, which all accounts share, while a commit removes only 4,096 of them.

**Fix:** Expired entries no longer count, in the post-dated set and in the accounts' queues. The set keeps a copy of `expires_at`, so that passing
over an entry does not read it. The reversed account order after a mass expiry is gone, because it served the most recently served account first.

**Test:** `expired_post_dated_transactions_displace_no_valid_one` and `expired_queue_entries_displace_no_valid_one` in
`crates/mempool/tests/pool/selection.rs`.

**Cost:** 8 bytes per post-dated entry. Passing over the expired entries then [stalled the chain](bug-expired-post-dated-stall.md).
