# A peer denied the heights that it had yet to import

**Found by:** A model's reading of the serving worker. A test then showed it.

**Symptom:** A node with a new disk answered a backfill's request with a denial, although its archive had the height. If it was the only holder, the requester logged `history is lost` and became ready.
Its next pass, up to 60 s later, would have fetched the height, but the manual already allowed the removal of that archive.

**Cause:** A node served only the bundles in its catalog, and denied all others.

**Fix:** A node with an archive answers with a failure in place of a denial until it has a block, has fetched the tiles, and has searched the archive after that.

**Rejected:** Never denying a height above the last own one. A failure excludes a peer for the pass, so a former validator could then never supply its older blocks below a lost height.
So each search also lists the bundles above the last block, and only a node that finds one, as after a start from an old disk, withholds those denials. `only_an_old_disk_finds_a_later_bundle` tests that listing.
Both rules [blocked the denials of a former validator](bug-restarted-former-validator-never-denies.md) at first.

**Tests:** `node_with_an_archive_denies_no_height_until_its_import_has_ended`. `new_follower_serves_the_history_of_a_shared_archive` now also requests an archived page from a real node.

**Cost:** A search for a lost height stays pending while a peer cannot list its archive.
