# No command could copy the blocks below a gap in a retired epoch

**Found by:** A model tester, who tried to break [the checks against retired keys](bug-retired-keys-forge-sync.md).

**Symptom:** The only validator that kept all blocks had a gap, and the homes with its headers were gone. Neither the backfill nor `recover blocks` copied the intact blocks below it.

**Cause:** Such a block needed `f + 1` holders or a chain of headers.

**Fix:** Every peer is asked for the block's header and for those of the gap. If none contradicts the block, it rests on its certificate, also in `recover blocks`. Ordinary faults must not make
the only copy unusable, whereas a forging retired quorum is outside the assumptions.

**Test:** `unproven_page_needs_an_honest_peer_or_no_contradiction` in `crates/engine/tests/sync`, and `block_below_a_gap_is_stored_only_if_the_peers_confirm_it` in `crates/workers/tests`.

**Cost:** Retired keys can plant a block below a gap about which no honest connected peer knows anything. The README lists it.
