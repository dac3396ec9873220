# The rollback alert was silent while the chain was stalled

**Found by:** A model's reading of the code.

**Symptom:** With more than `f` restored homes, the chain stalls, and `RollbackDetected` did not fire on any of them.

**Cause:** Its counter rises when the handshake ends, which needs a quorum of the other validators.

**Fix:** The gauge `vote_log_rolled_back` is 1 from the start, and the alert uses both.

**Test:** `rollback_alert_fires_while_the_handshake_has_no_quorum` in `crates/cli/tests/operations`.

**Cost:** None.
