# A client that did not read blocked all messages above 32 MiB for a minute

**Found by:** A model's reading of the code and the journal.

**Symptom:** Other clients got `RateLimited` for such results for 60 s at a time.

**Cause:** The server holds one such message, and closed its connection only by age.

**Fix:** When another client needs the room, the holder is closed as soon as it falls behind the rate that finishes within 60 s, from 3 s on.

**Test:** `the_holder_of_an_exempt_value_is_closed_once_it_is_too_slow_to_finish` in `crates/rpc/src/memory.rs`.

**Cost:** A client that just keeps that rate still holds that room for 60 s. Blocks, history pages and notifications
[no longer wait for it](bug-slow-readers-block-large-results.md). A higher rate would
let two slow honest clients close each other for ever.

## Why the wait remains

Let the memory have room for one result, which a reader takes at the minimum rate, and let a second client ask for a result that cannot be encoded again, such as all open orders of one state. Whether the first is honest and on a slow link,
or faulty, the server sees the same bytes at the same times. It can exceed its memory limit, close the first, or let the second wait. If it closes the first, an honest slow reader never finishes beside a steady demand. So
`reader_at_the_minimum_rate_blocks_no_other_exempt_value` cannot pass within the limit, short of keeping results on disk, which has a limit of its own.

Closing the holder after 30 s passes that test, and was not kept: it only doubles the minimum rate, and a reader at that rate blocks the others as before.

By reading, two things could be better, and neither was built. One address can hold the exempt buffer and the whole share for further large results. And refused callers form no queue, so that address can take the room again before they retry.
Blocks, history pages and notifications are not affected, and `getOpenOrders` has pages.
