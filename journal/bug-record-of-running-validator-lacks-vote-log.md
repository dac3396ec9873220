# `keys record` of a running validator stated that its key has no vote log

**Found by:** A model tester of the operator's tools.

**Symptom:** 4 of 200 records had `lacks_vote_log` with 40 ms blocks, and 107 of 200 with 2 ms blocks.

**Cause:** The command reads the log and then its marker. A vote in between puts the marker ahead, as a rollback does.

**Fix:** The command reads an incomplete log again, up to 200 times. No record was then wrong at either interval.

**Not built:** Reading the marker first. The node's start shares that code, and a rename of the marker or a rotation of the log would still need the repetition.

**Test:** The script `record-of-running-validator-lacks-vote-log`.
