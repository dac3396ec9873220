# Windows slowed the subscribers of a large notification, and closed them as slow

**Found by:** A model tester of [the fix for slow readers](bug-slow-readers-block-large-results.md).

**Symptom:** Of eight fast subscribers of a notification of 72 MB, four needed 30 s instead of 3 s, and then got `SlowSubscriber`.

**Cause:** Each window encoded the whole value again, also after the memory had become free. The stream counted that time as a pause of its client.

**Fix:** A value that equals the one outside the memory limits shares its buffer. A windowed value returns to a buffer as soon as that one is free or equal. A stream
behind a windowed value is closed only if its socket accepts no output for 20 s.

**Test:** `only_an_equal_value_shares_the_exempt_value_and_keeps_it` in `crates/rpc/src/memory.rs`, and the script of this name.

**Cost:** While slow readers hold other large values, the windows remain slow, and delay the other messages of their WebSocket.
