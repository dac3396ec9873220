# A removed validator denied the intact blocks of a damaged index

**Found by:** A model tester of the operator's tools.

**Symptom:** After a key rotation, the only holder of old blocks had one flipped bit in a segment index. It denied every height of that segment, and the new set
became ready without a confirmed payment.

**Cause:** A damaged index made its heights count as damaged, and only a backfill pass rebuilt it. A removed validator runs none, and any other node denied
those heights until its next pass.

**Fix:** The read that finds the damage rebuilds the index, on any thread. If that fails, the heights are unreadable, which a peer counts as a failure and no denial.
Later reads and each backfill pass repeat the attempt: `failed_rebuild_of_an_index_is_repeated`.

**Test:** `read_rebuilds_a_damaged_index_each_time_and_denies_no_height` and `heights_of_an_index_that_cannot_be_rebuilt_are_unreadable_and_not_damaged` in
`crates/storage/tests`; `checks/reproductions/removed-holder-denies-intact-blocks` (in commit `227e1090`).

**Cost:** That read waits for a scan of one segment, by default at most 128 MiB.
