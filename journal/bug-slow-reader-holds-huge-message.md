# A client that did not read blocked all messages above 32 MiB for a minute

**Found by:** A model's reading of the code and the journal.

**Symptom:** Other clients got `RateLimited` for such results for 60 s at a time.

**Cause:** The server holds one such message, and closed its connection only by age.

**Fix:** When another client needs the room, the holder is closed as soon as it falls behind the rate that finishes within 60 s, from 3 s on.

**Test:** `the_holder_of_an_exempt_value_is_closed_once_it_is_too_slow_to_finish` in `crates/rpc/src/memory.rs`.

**Cost:** A client that just keeps that rate still holds that room for 60 s. Blocks, history pages and notifications
[no longer wait for it](bug-slow-readers-block-large-results.md). A higher rate would
let two slow honest clients close each other for ever.
