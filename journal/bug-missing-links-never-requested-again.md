# Links that were missing once were never required again

**Found by:** A model's reading of the [fallback to certificates](bug-retired-gap-hides-confirmations.md). The test below reproduces it.

**Symptom:** After one read during which the endpoints with the links were down or behind, every client of the process accepted the certificates of retired keys up to that height,
until the next change.

**Cause:** `unlinkable_height` only rose.

**Fix:** It expires after 5 s, and the next read asks for the links again.

**Test:** `links_that_were_missing_once_are_required_again` in `crates/rpc/tests/end_to_end`.

**Cost:** Reads below a permanent gap repeat the failing requests every 5 s.
