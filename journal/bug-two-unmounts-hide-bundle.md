# Two unmounts hid a bundle from a search

**Found by:** A model's reading of [the fix for one unmount](bug-unmount-during-search-counts-as-absence.md). A unit test showed it; no run of real nodes has.

**Symptom:** A search ended without an error and without a bundle that the archive has, so the node could deny those heights for up to a minute. In the same way, a read counted an intact copy as lost.

**Cause:** A request, the identity check and the repeated request each resolved the archive's path. The check could reach the volume, and both requests the empty mount point.

**Fix:** `Location::pin_volume` opens the directory once. The identity check and the repeated requests of `search_location` and `check_copy` then read through `/proc/self/fd`, so they reach one volume however often it is unmounted.

**Rejected:**

- More repetitions. Each one only needs another unmount.
- A comparison of the device and the inode before and after. A remount keeps both.
- Writes through the descriptor. One that has timed out continues on its thread, and could reach another directory that has got the descriptor's number.

**Test:** `search_is_complete_despite_two_unmounts`, `two_unmounts_count_no_copy_as_lost`, and `pinned_location_reads_one_volume_despite_remounts`, which exchanges real directories.

**Cost:** A plain `umount` is refused as busy during the repeated requests, as it is during any read. A node without `/proc` only repeats the requests, as before.
