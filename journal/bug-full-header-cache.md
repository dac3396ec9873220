# A long-running client rejected true confirmations

**Found by:** A model tester of the clients, on the unchanged programs.

**Symptom:** After 4,096 blocks, resubmitting two payments of one old block suspended the honest endpoints.

**Cause:** A reply has each height's header once. The client took the later ones from its cache, which when full evicts an old header as it inserts
it.

**Fix:** The verification of a reply retains its headers. Early receipts and the expiry scan also use the header that they verified, and not the
cache.

**Test:** `a_full_header_cache_rejects_no_confirmation_of_an_old_block` in `crates/rpc/tests/end_to_end/negative_outcomes.rs`.

**Cost:** None.
