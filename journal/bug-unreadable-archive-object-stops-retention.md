# One unreadable archive object stopped all deletion

**Found by:** A model tester of the archive, on the unchanged programs.

**Symptom:** An object with a bad sector, or a 403 of a lifecycle rule, was never replaced. The node deleted no further segment, and neither archive alert
fired.

**Cause:** Every error but `NotFound` counted as an unreachable archive, and no metric showed a failing deletion.

**Fix:** After a failed read, the node reads its marker and then the object again. If only the marker is readable, the object is a lost copy and is written
again. Otherwise the archive is unreachable, which now also covers the 404 of a gateway. `jonquil_archive_failures_total` and the alert `ArchiveFailing` show
each failing step.

**Test:** `unreadable_object_is_a_lost_copy_only_if_the_marker_is_readable` and `refused_read_is_no_unreachable_archive` in `crates/archive/tests`.

**Cost:** Two more requests for each failed read. A read that hangs still counts as an unreachable archive.
