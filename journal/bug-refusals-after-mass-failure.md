# Submissions were refused when a third of the validators fail at once

**Found** in the benchmark with 400 validators. `refusals-after-mass-failure` showed it in `predict`: when 13 of 40 freeze at
20,000 tx/s, 2,091 of 80,000 submissions are refused (2,016 `RateLimited`, 75 `QueueFull`), five rounds fail, and the longest
commit gap is 1,218 ms. Without the failure none is refused, nor with 5 of 16 frozen.

**Cause.** The window grew while a commit was overdue, and shrank again with the first commit, although the backlog of the failed rounds was still pending.
That is inferred from the fix; the refusals came and went with unrelated changes of the client.

**Fix.** Each failed round in the last 12 blocks, up to four, widens the window as an overdue commit of one propose timeout does.

**Test.** `failure_of_a_third_of_the_validators_causes_no_refusal_below_the_capacity`. The benchmark with 400
validators was not repeated. A longer gap still exceeds the 600 ms that a submission waits for credit.

**Cost.** In an overload with failed rounds, the window and thus the backlog can be about twice as large.
