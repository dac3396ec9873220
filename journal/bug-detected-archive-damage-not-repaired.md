# Damage that a read had found in an archive was not repaired

**Found by:** A model tester of the archive, on the unchanged programs.

**Symptom:** A client's read found changed objects in the first of two archives. The node logged and counted them, and replaced none in 70 s.

**Cause:** Only the audit repaired, and it reads one bundle a minute.

**Fix:** Each read that finds a lost copy queues its repair. An object of an index run has no digest, so its repair copies only the range that the read has
verified.

**Test:** `damage_that_a_read_finds_is_repaired` in `crates/archive/tests/archiver.rs`.
