# Readers of large results closed each other's connections

**Found by:** A model tester of the limits.

**Symptom:** Of 20 clients that read one block of 35 MB in 5 s each, and retried after a failure, at most one finished in 60 s.

**Cause:** The first [fix for one slow reader](bug-slow-reader-blocks-large-results.md) admitted every such result, and the memory limit then closed a
reader that was under way.

**Fix:** Such results have a budget that fits into the limits, and a further one gets `RateLimited`.

**Test:** `large_results_are_sent_together_while_they_fit_and_then_refused_without_an_eviction` in `crates/rpc/src/memory.rs`.

**Cost:** [Several slow readers](bug-slow-readers-block-large-results.md) could make others wait, until such results were sent in windows.
