# Steps of the system clock

All clocks stepped forward an hour for 5 s. The block time followed and could not return, so every correct transaction was expired.

| Option | Result |
|---|---|
| Let the block time decrease | Nonces are forgotten at expiry, so transactions could be replayed |
| Bound the advance per block | After a halt or a pause the time is wrong for long, and expired transactions could execute |
| Ignore steps in both directions | A backward step does no lasting harm, and a node that started with a fast clock would stay wrong |
| **Use the earlier of the system clock and the monotonic prediction, until the step has lasted** | A pause advances both clocks, and a start trusts the system clock, so neither waits |

The delay is 30 s. A true correction, or a suspension that stops the monotonic clock, leaves the block time behind for that long. I
considered a delay that grows with the step, but a correction by an hour would then exceed the 60 s in which the simulator
requires a healed chain to confirm a transaction. A node also follows its step at once if the committed time is closer to it.

A wrong step of a quorum that lasts longer, or during which a quorum restarts, still moves the block time. No local evidence
distinguishes it from a correction, so it is an alert.
