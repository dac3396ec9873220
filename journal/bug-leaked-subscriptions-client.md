# A stream that was closed early never unsubscribed

**Found by:** A model tester of the clients, on the unchanged programs.

**Symptom:** Streams that were closed before the answer to their subscription kept counting against the node's limit.

**Cause:** Nobody read that answer, which has the ID that an unsubscribe needs.

**Fix:** A task makes the call, and unsubscribes when the stream is gone. It also waits for room in the transport's queue of calls, instead of
dropping the request.

**Test:** `a_stream_that_is_dropped_before_its_subscription_is_answered_unsubscribes` in `crates/rpc/tests/end_to_end/bounded_calls.rs`.

**Cost:** None.
