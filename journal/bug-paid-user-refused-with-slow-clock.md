# A lagging node with a slow clock refuses a paid user finally

**Found by:** A model developer of the scripts for open bugs, from a reading of the code and the journal. `paid-user-refused-with-slow-clock`
reproduces it.

**Symptom:** A validator that lagged 1 s, with its clock 1 s behind, was `active` and answered `InvalidTransaction` to 20 of 20 users who had just
been paid.

**Cause:** [The hold](bug-paid-user-refused.md) ends after 500 ms and a block that is newer than the call by the local clock. The clock's error hides
the lag.

**Possible fix, not tried:** Require a block that is newer by the clock tolerance of 3 s, which slows each refusal, or ask a quorum for its heights,
which needs a new validator message.
