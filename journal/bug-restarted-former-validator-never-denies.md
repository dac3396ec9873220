# A restarted former validator with an archive never denied a height

**Found by:** A model tester of the archive, with `restarted-former-validator-never-denies` and `former-validator-withholds-blocks-below-gap` in `checks/reproductions`. It was a regression of [an earlier fix](bug-importing-peer-denies-archived-heights.md).

**Symptom:** With a height that no node had, the remaining validators waited without end for the denial of a running former validator. They also never fetched the 1,280 blocks below that height that only it had.

**Cause:** A denial waited for the end of the first pass over the tiles. Beyond 64 tiles, or with an incomplete one, that pass continues only on a node that has caught up, which a nonmember never has.
The rule for bundles above the last block assumed the same, so a former validator on a shared archive denied nothing either. Another model tester found that, with `removed-validator-with-shared-archive-blocks-readiness`.

**Fix:** Both rules wait for blocks or tiles that a nonmember does not get. A node that has blocks, and whose key is not in the newest set that it knows, therefore waits only for its search of the archive.
That search verifies each manifest against the tiles on the disk, and does not need the pass.

**Rejected:** Running the pass on a nonmember. It would have to skip each incomplete tile without asking a peer, which must not count as a finished search if the node joins again.

**Tests:** `former_validator_denies_a_height_without_its_tiles_and_despite_a_later_bundle` covers the rule. Only the scripts cover the node's detection of its removal.

**Cost:** A former validator denied the later heights of its archive, which [lost history](bug-old-disk-denies-listed-heights.md).
