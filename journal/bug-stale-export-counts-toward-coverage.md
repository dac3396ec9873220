# `recover vote-log` counted an export of an earlier stall

**Found by:** A model tester of the operator's tools, from a reading of the code. The test below reproduces the acceptance, and not the fork that it permits.

**Symptom:** `--from *.votes` took a file that was left from an earlier rebuild. It completed the required third, although that validator may since have locked a committed block.

**Cause:** The signing state of an old export cannot be told from that of a validator that lags.

**Fix:** An export has its time, and that of its node's last block. One that predates the last block of another exporter or of the rebuilt home, or is over 24 hours old, is refused.

**Limit:** An old export within those 24 hours passes if neither another exporter nor the home has a later block. The command is offline, and the disk that it rebuilds is lost, so no input shows that the
chain has continued. `exports_that_all_predate_the_last_stop_are_refused` is expected to fail.

**Tried:** The modification time of the home directory as the time of the loss, which every export must follow. That refuses the exports of this test, but also current ones in five other tests,
which export before the home changes. An operator who copies the exports into the home could never pass, and a home that is restored with its times would pass with any.
A sound check needs a nonce from each lost home in each export. That adds an exchange between all operators to the released procedure, and was not built.

**Test:** `export_from_before_the_last_stop_is_refused` and `exports_that_predate_a_block_of_the_rebuilt_home_are_refused` in `crates/cli/tests/operations`.

**Cost:** An operator whose clock is behind, or who exported more than a day earlier, must export again. An export or a rebuild always opens the block log.
