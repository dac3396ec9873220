# `recover vote-log` counted an export of an earlier stall

**Found by:** A model tester of the operator's tools, from a reading of the code. The test below reproduces the acceptance, and not the fork that it permits.

**Symptom:** `--from *.votes` took a file that was left from an earlier rebuild. It completed the required third, although that validator may since have locked a committed block.

**Cause:** The signing state of an old export cannot be told from that of a validator that lags.

**Fix:** An export has its time, and that of its node's last block. One that predates another exporter's last block, or is over 24 hours old, is refused.

**Limit:** An old export within those 24 hours passes if no other exporter has a later block. The command is offline, and the disk that it rebuilds is lost, so no input shows that the
chain has continued. `exports_that_all_predate_the_last_stop_are_refused` is expected to fail.

**Test:** `export_from_before_the_last_stop_is_refused` in `crates/cli/tests/operations`.

**Cost:** An operator whose clock is behind, or who exported more than a day earlier, must export again. An export always opens the block log.
