# The previous release started on an upgraded follower's files

**Found by:** A model tester of the operator's tools.

**Symptom:** If its last block was that of its newest checkpoint, the earlier binary started and served a state of later execution rules.

**Cause:** No file of a follower had a new format version, so only the replay of a block refused it.

**Fix:** Every start creates a segment, and those now have [version 3](bug-scan-accepts-forged-frame.md).

**Test:** `checks/check_upgrade.py`, which needs the earlier binary.

**Cost:** None.
