# One damaged record ended the backfill of a retired epoch

**Found by:** A model tester, who tried to break [the checks against retired keys](bug-retired-keys-forge-sync.md).

**Symptom:** With one flipped bit on the only holder, the new validators got no earlier height at all, and counted invalid pages against that honest peer.

**Cause:** The block below the gap needed `f + 1` holders. Its rejection also excluded the sender from the rest of the pass, which would have fetched the missing block without its receipts.

**Fix:** The headers of the missing heights, which survive damage to a body and pruning, now link that block to the stored one above. `recover blocks` does the same.
A block that stays unconfirmed makes the pass skip to the next height that can be linked, without excluding the sender, and keeps the backfill pending.

**Test:** `block_of_a_single_holder_is_checked_against_the_headers_of_any_peer` in `crates/engine/tests/sync`, and
`import_links_the_blocks_below_a_damaged_one_through_its_header` in `crates/workers/tests`.

**Cost:** One request per 512 missing heights.

**Superseded in part.** A block that no peer can link is now [accepted unless one contradicts it](bug-retired-gap-ends-backfill.md).
