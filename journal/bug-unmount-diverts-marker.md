# An unmount during an upload made the mount point an archive

**Found by:** A model's reading of `crates/archive/src/identity.rs`. A test then showed it.

**Symptom:** A volume was unmounted after a bundle had been read back, and before the marker got its next sequence number. The node wrote that marker into the empty mount point, accepted the mount point from then on, and deleted blocks for copies below it.
A diverted manifest had the same effect once its bundle was recorded, and so had any diverted object before the first bundle.

**Cause:** The write of the marker came after the last check of the identity, and no later check can tell a diverted marker from a true one. The newest manifest alone counted as the newest bundle, and a node without a bundle adopted any location with an object under `blocks/`.

**Fix:** The node records the new number only if each archive lists the new manifest after the write. A marker counts only with exactly the recorded number, and otherwise the newest bundle decides, with all of its objects.
The increment is random, so a later upload does not reach the number of a diverted marker. Once it has written its markers, a node without a bundle adopts no location that lacks them.

**Rejected:** Overwriting the diverted marker. An unmount often precedes a shutdown, which would come between the two writes.

**Test:** `unmount_at_any_request_makes_no_archive_of_the_mount_point`.

**Cost:** One listing per bundle and archive. The adoption of an archive without a valid marker still checks before it writes, once.
