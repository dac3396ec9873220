# A node deleted its blocks while its archive was not mounted

**Found by:** A model tester of the archive, on the unchanged programs.

**Symptom:** A node that started before the volume was mounted archived into the empty mount point and deleted its segments. After the mount, confirmed payments
were `HistoryPruned`.

**Cause:** The node checked only that the directory exists, as a mount point always does. Nothing noticed two addresses of one archive either.

**Fix:** Each archive has a marker object of the node, which `Archive::store_object` and `recover prune` check. Its content is a nonce: if two archives return
the same, the node rewrites one and reads the other, which tells an alias from a copy. An archive without the marker is adopted only if it has a recorded
manifest, or at the node's first use. One marker for all nodes was rejected, because nodes that share an archive would race to create it.

**Test:** `empty_location_is_not_used_until_the_operator_confirms_it`, `archive_without_markers_is_adopted_by_its_bundles` and
`two_addresses_of_one_archive_are_refused_and_a_copy_is_accepted` in `crates/archive/tests/archiver.rs`.

**Cost:** Two more requests for each object and archive. An archive that is replaced by an empty one needs the operator's confirmation. A node's very first use
still cannot detect an absent mount.
