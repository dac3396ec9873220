# An unmount during a search of the archive counted as the absence of a bundle

**Found by:** A model's reading of the import. A unit test then showed it; no run of real nodes has.

**Symptom:** A search ended without an error, although it had not imported a bundle that the archive has. Until the next search, up to a minute later, the node could deny those heights to a peer, and count them as lost itself.

**Cause:** An empty mount point answers "not found". The import skipped a listed manifest with that answer as a damaged one. A listing was followed by an identity check, which passes if the volume has returned in between.

**Fix:** `search_location` checks the identity of that archive after each listing and each absent object, and then repeats the requests. One unmount cannot cover both attempts and not the check between them.

**Wrong guess:** An identity check at the end of the search. It misses every unmount that has ended by then.

**Test:** `search_without_an_error_is_complete_despite_an_unmount_at_any_request`, in which 22 of the 45 unmounts gave an incomplete result before.

**Cost:** A search lists each archive twice as often, with a read of the marker in between, and logs a manifest without its data twice.

**Limit:** That repetition did not cover [two unmounts](bug-two-unmounts-hide-bundle.md).
