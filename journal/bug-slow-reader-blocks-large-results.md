# One slow reader blocked all results above 32 MiB

**Found by:** A model developer of the scripts for open bugs, from a reading of the code and the journal.

**Symptom:** While one client read a block of 35 MB in 57 s, another got `RateLimited` for the same block for 56 s.

**Cause:** Each message above 32 MiB took the one buffer that is [exempt from the memory limits](bug-slow-reader-holds-huge-message.md), although it
would have fitted within them. That buffer exists for the unbounded blocks of rules version 1.

**Fix:** Further such messages are charged like smaller ones, up to 96 MiB together with the default limits. Admitting more fails,
because [evictions let no reader finish](bug-large-result-readers-evict-each-other.md). Further results are
[sent in windows](bug-slow-readers-block-large-results.md).

**Test:** `large_results_are_sent_together_while_they_fit_and_then_refused_without_an_eviction` in `crates/rpc/src/memory.rs`.

**Cost:** Those messages take up to half of `max_buffered_bytes`.
