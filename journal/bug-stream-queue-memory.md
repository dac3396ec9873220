# One endpoint could make a client buffer gigabytes

**Found by:** A model tester of the clients, on the unchanged programs.

**Symptom:** While the application handled an update, 100 notifications of 20 MiB stayed in memory.

**Cause:** The transport limits a subscription's queue to 256 messages of any size.

**Fix:** A task moves them into a queue of 64 MiB. When that is full, it unsubscribes, and the stream resumes after the queued notifications.

**Test:** `a_backlog_of_large_notifications_ends_the_subscription_and_loses_no_update` in `crates/rpc/tests/end_to_end/bounded_calls.rs`.

**Cost:** One more copy of each notification.
