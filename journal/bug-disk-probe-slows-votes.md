# Slow disks cause more stall reports with the disk probe

**Found by** a model tester of [the disk probe](bug-hung-disks-noticed-when-block-is-due.md), of which it is probably a regression. It **is still open**.

**Symptom.** Every fsync of all four validators took 150 to 200 ms, at block intervals of 1.1 to 5 s. In five runs, 9 to 61 of 444 samples were `stalled`, against 0 to 13 without the probe.
At 120 ms neither had any, and at 300 ms the probe had fewer, 60 against 233.

**Cause, by reading.** A proposal or vote waits behind the write of the probe.

**Possible fix, not tried.** Start no probe when a block is due within the duration of the last write.

**Test.** `checks/known_issues/disk-probe-slows-votes`.
