# The block time follows a quorum's wrong clocks and cannot return

**Found** in a test of clock steps ([clock-steps.md](clock-steps.md)): after a forward step of all clocks, every correctly signed
transaction was expired. Brief steps are now ignored.

**Cause.** `ClockFilter` trusts the system clock at a start, and a step that has lasted 30 s. Block times strictly increase.

**Why it cannot be fixed.** At a start, a wrong clock looks like a long halt, and later like a correction. A lower block time
would make transactions valid again whose nonces are forgotten, and those whose expiry a client has verified and that it has
signed again. A bound on the advance per block would execute expired transactions after a halt. It takes more than `f` wrong
clocks.

A client could sign with the block time instead of its clock. But that time then stands almost still, so a window of 60 s would
stay open until the clocks catch up, and a payment could execute an hour after its user expected it to have expired.

**Test.** `block_time_returns_after_a_lasting_forward_step_of_all_clocks` in `crates/chaos/src/simulator/clock_tests.rs` is ignored and
fails: 45 s after a step of an hour has ended, the block time is 3,555 s ahead.

**Cost.** None, since nothing was changed.
