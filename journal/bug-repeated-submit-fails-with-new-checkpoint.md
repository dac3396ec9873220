# A repeated `submit` failed with a newer checkpoint

**Found by:** A model tester of the operator's tools, on the unchanged programs. e1ff64c6 has it too.

**Symptom:** After the file of `--checkpoint` had been refreshed, the repeated `submit` of a committed change exited with 1 and "the change is for epoch 0, but the chain is in epoch 1".

**Cause:** A history that starts at the checkpoint lacks the committee and the proof of the change's epoch, so the command checked the change against the latest committee.

**Fix:** The `epoch_id` of a checkpoint is the hash of the change that began its epoch, and of that height. `submit` compares it, and so reports the commit or that another change has ended the epoch. Nothing is sent, and the approvals are not read.

**Test:** `set_changes_under_load_without_a_halt`, and the script `repeated-submit-fails-with-new-checkpoint`.

**Limit:** A checkpoint from after a later change proves neither outcome. The command then fails and says that the outcome is unknown.
