# Submissions are refused when a third of the validators fail at once

**Found** in the benchmark with 400 validators. `refusals-after-mass-failure` shows it in `predict`: when 13 of 40 freeze at
20,000 tx/s, 2,091 of 80,000 submissions are refused (2,016 `RateLimited`, 75 `QueueFull`), five rounds fail, and the longest
commit gap is 1,218 ms. Without the failure none is refused, nor with 5 of 16 frozen.

**Cause.** Not isolated. The refusals probably follow from admission credit that does not return during the failed rounds.

**Why it stays open.** No fix was tried. More credit during a commit gap would also admit a larger backlog in an overload.
