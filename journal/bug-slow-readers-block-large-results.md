# Three slow readers blocked the results above 32 MiB

**Found by:** A model developer, as the rest of [the bug with one reader](bug-slow-reader-blocks-large-results.md).

**Symptom:** While three clients read a block of 35 MB at just the minimum rate, another got `RateLimited` for up to 60 s. Subscribers of such a notification
waited for each other in the same way.

**Cause:** Each reader kept its whole result in memory, and the memory for such results is bounded.

**Fix:** A block, a history page or a notification that finds no room is sent in at most 16 windows of at least 4 MiB. For each, the node encodes the value again from the
block log, and compares its size and checksum. A reader so holds one window, and waits for no other reader. [Equal values share a buffer](bug-windowed-notification-closes-fast-subscribers.md).

**Test:** `a_large_result_is_sent_while_another_uses_up_the_memory` in `crates/rpc/tests/end_to_end/huge_blocks.rs`.

**Cost:** Such a value is encoded up to 18 times, on one thread of low priority: 17 simultaneous readers of 35 MB in windows needed 19 s on a busy machine. If its block is deleted or
replaced meanwhile, the connection is closed.
