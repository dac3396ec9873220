# A follower with a new disk was ready before it had searched its archive

**Found by:** A model tester of the operator's tools, on the unchanged programs.

**Symptom:** A follower lost its disk and started while its archive was unreachable. `/readyz` was 200, although only its upstream had the heights between the archive's end and its snapshot.

**Cause:** A follower's gaps begin at its lowest archived height, which it learns from the import. An unfinished import kept the backfill pending only while a height was known to be missing.

**Fix:** An import that begins with no archived height below the stored ones keeps the backfill pending until it ends.

**Test:** `follower_with_a_new_disk_awaits_its_whole_first_import` and `search_of_the_archive_is_pending_without_a_missing_height`.

**Cost:** Until retention has deleted a block, a follower that began with a snapshot is not ready after a start while its archive is unreachable.
