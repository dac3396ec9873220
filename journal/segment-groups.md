# Segment groups

**Problem.** With a year of segments (1,560,000), each lookup sorted all of them in 45 ms, and a start listed them in 14 s.

**Choice.** A directory per 1,000 sequences, and one file with the heights of each full group that has passed a probe. A catalog of all segments would have kept the start
linear. A flat directory cannot be listed in part.

| Hard-linked segments, shared machine | Start, s | `getTransaction` p50, ms |
|---|---|---|
| None | 0.27, 0.36 | 0.58, 2.21 |
| A year | 0.10, 0.16, 0.26 | 0.62, 0.65, 0.68 |
| A year, without the catalog file | 13.8, and a probe of 57 | |

**Readiness.** At first a start trusted the catalog, so a lost file of an old group was found only within a day, while `/readyz` told the operator that another disk could be replaced.
Every segment is now probed before `/readyz`, in 26 s for a year of hard links in memory. Votes and reads do not wait. A listing alone would be faster, but misses a truncated file.

**What failed.** The previous release did not see the groups, so it met no newer format, started, and reused their sequences. The next start moved its files over sealed
segments. A top-level file now makes it refuse the directory, and a colliding segment gets a new sequence.
