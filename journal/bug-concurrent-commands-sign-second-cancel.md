# Concurrent `tx` commands signed a second cancel

**Found by:** A model tester's record of clients' requests, on the unchanged programs.

**Symptom:** A `tx cancel-all` beside a `tx place` with the same state directory warned that the clock had been ahead, and paid for a second cancel, which removed the later order.

**Cause:** A command took the lock once to reserve its `valid_from`, and again to read the log of orders. A later command could record its order in between.

**Fix:** The reservation keeps the lock, and the reading of the log consumes it. The clock is read under that lock too: a wait of over 5 s for it looked like a step back.

**Test:** `concurrent_commands_sign_no_trailing_cancel` in `crates/cli/tests/commands.rs`.

**Cost:** The lock also covers one signature.
