# One slow reader blocked all results above 32 MiB

**Found by:** A model developer of the scripts for open bugs, from a reading of the code and the journal.

**Symptom:** While one client read a block of 35 MB in 57 s, another got `RateLimited` for the same block for 56 s.

**Cause:** Each message above 32 MiB took the one buffer that is [exempt from the memory limits](bug-slow-reader-holds-huge-message.md), although it
would have fitted within them. That buffer exists for the unbounded blocks of rules version 1.

**Fix:** A message that fits within the limits of a client is charged to it like any other, so that the client with the most memory is closed first.
With the default limits, only a result above 96 MiB or a notification above 64 MiB takes the exempt buffer. Encoding in parts would not help further,
since each reader would keep the block in memory.

**Test:** `large_results_that_fit_the_limits_are_charged_and_exclude_no_other` in `crates/rpc/src/memory.rs`.

**Cost:** When such results together exceed `max_buffered_bytes`, a connection is closed, where the call used to get `RateLimited`. Readers of
messages that do not fit still take turns.
