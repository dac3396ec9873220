# An archive that was unmounted during an import counted as searched

**Found by:** A model tester of [the complete listing](bug-old-disk-denies-listed-heights.md#an-incomplete-listing-still-counted), in 1 of 20 runs of `archive-unmounted-during-import-is-denied`.

**Symptom:** A validator on an old backup denied 512 heights that only its archive had, so the others reported `/readyz` 200 without them.

**Cause:** The identity was checked only at the start of a search. A bundle on an empty mount point lists no manifest, which was no error. The timing that the real run needs was not traced.

**Fix:** A listed bundle without a manifest repeats the identity check, and the first check follows both listings.

**Test:** `volume_that_is_unmounted_after_the_listing_fails_an_import`. The script rarely fails without the fix, so it proves little, and is not kept.
