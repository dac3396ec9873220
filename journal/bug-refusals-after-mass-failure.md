# Submissions were refused when a third of the validators fail at once

**Found** in the benchmark with 400 validators. `refusals-after-mass-failure` showed it in `predict`: when 13 of 40 freeze at
20,000 tx/s, 2,091 of 80,000 submissions are refused (2,016 `RateLimited`, 75 `QueueFull`), five rounds fail, and the longest
commit gap is 1,218 ms. Without the failure none is refused, nor with 5 of 16 frozen.

**Cause.** Not isolated. The script has had no refusal since the client names [predecessors](bug-reorder-at-failover-in-overload.md) and no longer holds a moved
stream. The failed rounds and the gap are unchanged, and the margin is small: a [stricter count of the window](bug-refusals-outlast-overload.md) refused 1,178 again.
A longer gap exceeds the 600 ms that a submission waits for credit. The benchmark with 400 validators was not repeated.

**Test.** `checks/reproductions/refusals-after-mass-failure`.

**Cost.** None beyond that of the predecessors.
