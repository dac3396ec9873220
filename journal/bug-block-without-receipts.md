# The backfill did not copy a block whose receipts no peer had

**Found by:** A model's reading of the code and the journal.

**Symptom:** A block that survived only in the history of a snapshot, or with damaged receipts, stayed on its holders, and the others were ready without it.

**Cause:** A page held only complete commits.

**Fix:** A pass ends with the heights that lack even their block, and requests pages of certified blocks alone. They are verified like any other, and stay
missing until a peer has their receipts.

**Test:** `block_without_receipts_is_verified_and_stored_until_a_peer_has_them` in `crates/workers/tests`;
`backfill_is_pending_until_it_has_the_blocks_whose_receipts_no_peer_has` in `crates/engine/tests/backfill.rs`.

**Cost:** A new request, which older binaries treat as malformed. Block sync could not serve instead, because it gives a voting peer one old block in 4 s.
