# A lookup waited for a whole read-ahead window

**Found by:** A model tester of the operator's tools, on the unchanged programs behind a slow link.

**Symptom:** With 4 Mbit/s from the bucket, the second of two lookups of nearby payments took 9 s instead of 0.04 s.

**Cause:** Any read just above a recent one fetched 4 MiB before it returned its block.

**Fix:** A window starts at 128 KiB, and then has the size that the last fetch would have carried in 0.6 s. It grows at most fourfold at a time.

**Regression:** The first version counted the latency as transfer time, so above 0.6 s the window shrank to two blocks and a stream fell behind the chain. A second model tester found that.
The duration of the latest read of one or two blocks is now subtracted, as `latency_does_not_shrink_the_window` checks.

**Rejected:** Doubling the window with the length of the sequence. A client that looks up consecutive payments would still reach 4 MiB.

**Test:** `window_follows_the_rate_of_the_link`.

**Cost:** A stream needs three more requests to reach the full window. One fetch is still slow when a fast link has just become slow, and a window has at least two blocks.
