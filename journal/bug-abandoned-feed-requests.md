# Closed feed connections left uncharged reads

**Found** by a model tester of the followers: after thousands of abandoned requests, a new follower could not catch up.

**Cause.** Closing a connection released the sync budget while its read stayed queued.

**Fix.** The read itself holds and charges the budget.

**Test.** `an_abandoned_read_holds_and_charges_the_budget` in `crates/follower/src/feed/server.rs`.

**Cost.** A read whose connection has closed keeps its part of the sync budget until it ends.
