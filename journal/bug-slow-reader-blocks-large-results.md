# One slow reader blocks all results above 32 MiB

**Found by:** A model developer of the scripts for open bugs, from a reading of the code and the journal. `slow-reader-blocks-large-results`
reproduces it.

**Symptom:** While one client read a block of 35 MB in 57 s, another got `RateLimited` for the same block for 56 s.

**Cause:** The server holds one such message, and [closes its reader](bug-slow-reader-holds-huge-message.md) only below the rate that finishes in 60
s.

**Possible fix, not tried:** Encode a large result in parts as the socket accepts them, so that it needs no exclusive buffer. Sharing the buffer would
help only readers of the same result.
