# Two stalls that were seen once

**Found** in cluster runs: a chain of 100 validators stalled at 262 s ([cluster-tuning.md](cluster-tuning.md)), and an older build
had a commit gap of 2.7 s as liars were quarantined ([quarantine.md](quarantine.md)).

**Cause.** In the first run 33 validators were down on purpose, and a 34th machine was lost. 66 are fewer than the quorum of 67,
so a stall from then on is the required behaviour. The record does not show that the two coincided. The cause of the second is
unknown. `jonquil-chaos measure --validators 13 --behavior mixed --rate 3000 --seconds 10` had quarantines in seeds 0 to 2, and
longest gaps of 925, 618 and 475 ms.

**Why it cannot be fixed.** Neither record names a defect, and the second did not recur. That run was on a heavily loaded machine,
which `measure` does not model.

**Test.** None, since neither was reproduced.

**Cost.** None, since nothing was changed.

**Later attempts.** 20,000 further seeds of the simulator with 4 to 7 validators had no stall. Two causes of long gaps were found and fixed since, but the records cannot show whether either was involved:
[a slow disk in the only quorum](bug-slow-disk-in-the-only-quorum.md), which fits a chain with exactly `f` validators down, and [a silent fragment holder](bug-silent-holder-delays-repair.md).
