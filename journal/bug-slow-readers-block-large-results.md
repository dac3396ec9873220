# Three slow readers block the results above 32 MiB

**Found by:** A model developer, as the rest of [the bug with one reader](bug-slow-reader-blocks-large-results.md). `slow-readers-block-large-results`
reproduces it.

**Symptom:** While three clients read a block of 35 MB at just the minimum rate, another gets `RateLimited` for up to 60 s.

**Cause:** Each reader keeps its whole result in memory, and the memory for such results is bounded.

**Tried:** Admitting every result, and closing the largest holders, [let no reader finish](bug-large-result-readers-evict-each-other.md).

**Possible fix, not tried:** Keep only a window of each result, and encode it again from the block log for the next window.

**Cost.** None, since nothing was changed.
