# A restart forgot known damage

**Found by:** A model tester's reading of the code; a test on the block log confirmed it.

**Symptom:** A node that lacked a damaged block counted as complete after a restart, until its scrub reached that block again. The runbook then allows the
replacement of another disk, which may hold the last copy.

**Cause:** Only memory recorded the damaged heights.

**Fix:** An empty file marks each segment with such a height. The probe that precedes the first backfill pass verifies those segments in full.

**Test:** `known_damage_is_found_again_after_each_restart_until_it_is_repaired` in `crates/storage/tests`.

**Cost:** Three fsyncs in the first read that finds damage in a segment, and one read of that segment after each start until it is repaired, and once more.
