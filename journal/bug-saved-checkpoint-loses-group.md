# A saved checkpoint lost its group

**Found by:** A model tester of [the atomic save](bug-failed-save-destroys-checkpoint.md), which caused it.

**Symptom:** A member of the file's group saved a checkpoint with mode 660, and the other members could no longer read it.

**Cause:** One `fchown` set the owner and the group, and only root may set the owner.

**Fix:** Two calls. The file still belongs to the member who saved it.

**Test:** The script `saved-checkpoint-loses-its-group`, which needs root.
