# A follower kept a body source that forged costly bodies

**Found by:** A model tester of followers, with a proxy before an unchanged validator's feed.

**Symptom:** The source added two forged children of cost 65,416 to every sixth body. The follower executed them for as long as that lasted, and its median
confirmation rose from 37 ms to between 116 and 175 ms.

**Cause:** A height with a forgery added 4 to the source's score, and every other subtracted 1, also those that passed during the forgery's execution.

**Fix:** Each upstream has a debt for executed bodies that did not commit, which only time repays. Above it, the upstream is the last choice.

**Test:** `source_that_forges_bodies_at_few_heights_is_replaced`.

**Cost:** Frequent failed rounds can also replace an honest source, which costs a few blocks their early execution.
