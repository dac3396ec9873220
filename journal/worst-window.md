# The worst window, and HdrHistogram

A fault that delays one region for a second disappears in the p99 of a two-minute run. The report therefore has the highest p99 of any 10 s in any region.

- Windows start at every second. Fixed ones would split an incident in two, and could hide it in both.
- They follow the scheduled send time. By confirmation time, a stall would have no sample.
- A merge adds the histograms of each region and second, and then searches again. The maximum of the shards' own figures is wrong: the test has two shards with 2,000 ms each, whose merged figure is 900.

`hdrhistogram` replaced a hand-written sparse histogram and its text encoding. It is dense, and a run keeps 28 histograms per second. Calculated sizes, for microseconds up to one second:

| Significant digits | Counter | Size |
|---|---|---|
| 3 | 64 bits | 90 KB |
| 2 | 64 bits | 14 KB |
| **2** | **32 bits** | **7 KB** |

Two digits keep the documented error of 1%. Bucket bounds are now binary, so 100 ms is reported as 100.351. A counter saturates at 4.3 billion samples in one bucket. Reports of the earlier format cannot be merged.
