# The block time follows a quorum's wrong clocks and cannot return

**Found** in a test of clock steps ([clock-steps.md](clock-steps.md)): after a forward step of all clocks, every correctly signed
transaction was expired. Brief steps are now ignored. This file rests on the code; no run was made for it.

**Cause.** `ClockFilter` trusts the system clock at a start, and a step that has lasted 30 s. Block times strictly increase.

**Why it cannot be fixed.** At a start, a wrong clock looks like a long halt, and later like a correction. A lower block time
would make transactions valid again whose nonces are forgotten, and those whose expiry a client has verified and that it has
signed again. A bound on the advance per block would execute expired transactions after a halt. It takes more than `f` wrong
clocks.
