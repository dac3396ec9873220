# One refusing upstream limited a follower to 200 tx/s

**Found by:** A model tester of followers, on the unchanged programs behind a proxy.

**Symptom:** The first of two upstreams answered `PredecessorMissing` to every transaction with a predecessor. The follower refused two thirds of 1,000 tx/s, although its second upstream was idle.

**Cause:** The budget of 200 retries a second protects an overloaded network, but it also counted the retries that the next upstream accepted. Only a suspension ended that, and this refusal is excused from it.

**Fix:** An accepted retry returns its cost and earns one more, up to 4,096. Retries that fail are limited as before.

**Rejected:** Suspending an upstream that denies a known predecessor. It avoids that by accepting one transaction of each batch, and a suspension for a part of a batch would move all load back and forth in a real overload.

**Test:** `only_retries_that_fail_are_limited`.

**Cost:** The faulty upstream stays the first choice, which costs a round trip. The allowance starts at 200 and doubles with each round trip, so a first burst above that is partly refused with an error that allows a retry.
A client that floods the follower with transactions which all upstreams refuse still competes for the budget.
