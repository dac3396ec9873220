# An archive reached block 1 only after retention had deleted it

**Found by:** A model tester, who tried to break [the checks against retired keys](bug-retired-keys-forge-sync.md).

**Symptom:** After a rotation of two of four keys, an archive follower that started 150 blocks before its upstreams pruned block 1 stayed at height 0.

**Cause:** It first downloaded every block of the retired epoch, downward, to learn their IDs.

**Fix:** An archive follows the parent IDs through headers, 512 per request. It needs no included results, because it executes each block.

**Test:** `archive_reaches_its_first_block_without_downloading_the_retired_epoch` in `crates/workers/tests`.

**Cost:** The archive must still start that many round trips before the deletion.
