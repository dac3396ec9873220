# `503 SlowDown` on the marker counted as a lost copy

**Found by** a model tester of the archive.

**Symptom.** A bucket that answered 503 for 20 s raised `jonquil_archive_lost_copies_total` by 6, and with it a critical alert. The log said that the intact bucket lacked the marker and the newest bundle, and offered to confirm it as incomplete.

**Cause.** The identity check took an error response, or a file's read error, for a missing marker or manifest.

**Fix.** Unless the newest bundle identifies the archive, such an error makes it unreachable, and the log has that error. The archive stays unused meanwhile, as before.

**Tests.** `refused_read_of_the_marker_or_the_newest_manifest_is_no_lost_copy` and the script `throttled-marker-counts-as-lost-copy`. Both fail without the fix.

**Cost.** An outdated copy counts as lost only once its marker is readable.
