# The simulator required a cancel that the session could pass

**Found by:** Seed 205117 of `simulate --sessions --validators 4..7`, as `superseded_without_consent`. The product was right.

**Cause:** A session may abandon a refused cancel only without a submitted successor. The last successor's window ended in a stall, so the router resolved it by the local clock, and the scan of the reference chain reported
`Expired` at 3641.214 s. The oracle compares only unresolved transactions with the library's verified block time, so it never released that successor. The library did, with its next header, and refused the cancel at 3641.262 s.

**Fix:** A successor does not count once the block time that its library has verified ends its window. The reference chain's time would also excuse a library that goes by its clock.

**Test:** `refused_cancel_is_required_until_the_verified_block_time_ends_its_successor`. The seed passed with this change alone. Later changes of the router give it another run, so its test is deleted.
