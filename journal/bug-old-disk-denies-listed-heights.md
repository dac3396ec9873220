# A node on an old disk denied heights that its archive listed

**Found by:** A model tester of the operator's tools, with `restored-former-validator-denies-its-archive` and `restoring-validator-denies-its-archive` in `checks/reproductions`.
The first was a regression of [the rule for former validators](bug-restarted-former-validator-never-denies.md).

**Symptom:** The other validators became ready without 1,024 blocks that one archive had. After the documented retirement of its node, 72 of 72 payments were `HistoryPruned`.

**Cause:** One flag said whether the archive had a bundle above the last block. A former validator ignored it, and the history of a restore moved that block above every bundle before the node had any of their tiles.

**Fix:** The flag is gone. Each search records the heights of the bundles that an archive lists and the catalog has never had, and the node denies none of them.
A member excepts those up to the height of its last scan, which its import decides. Without that exception, an empty directory in a shared archive would keep every new disk from denying, and every node unready.

**Rejected:** Serving such bundles without an import, since the requester verifies each page. It is a second path for reads, in a thread that a hung archive blocks.

**Tests:** `old_disk_denies_no_listed_height_as_a_former_validator_or_during_a_restore`, `only_an_old_disk_finds_a_later_bundle`, and both scripts.

**Cost:** A former validator cannot import those bundles, so its peers stay unready until an operator copies the objects or excludes it, and fetch none of its lower heights meanwhile. The same holds for a height that is lost
inside a listed bundle of a shared archive.

## An incomplete listing still counted

**Found by** a model tester of this fix, with `unmounted-archive-is-denied` and `unlisted-second-archive-is-denied`.

**Cause.** An empty mount point lists nothing, and the error of one of two archives was dropped.

**Fix.** Neither the listing nor the search counts unless every archive is listed and [identified](../docs/archive.md#identity). **Tests:** both scripts, and `listing_fails_unless_every_location_is_identified`.

**Cost.** A node that starts while one of its archives is unusable denies nothing until that is repaired or removed.
