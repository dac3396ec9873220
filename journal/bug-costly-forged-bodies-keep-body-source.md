# A follower kept a body source that forged costly bodies

**Found by:** A model tester of followers, with a proxy before an unchanged validator's feed.

**Symptom:** The source added two forged children of cost 65,416 to every sixth body. The follower executed them for as long as that lasted, and its median
confirmation rose from 37 ms to between 116 and 175 ms.

**Cause:** A height with a forgery added 4 to the source's score, and every other subtracted 1, also those that passed during the forgery's execution.

**Fix:** Each upstream has a debt for executed bodies that did not commit, which only time repays. Above it, the upstream is the last choice.

**Test:** `source_that_forges_bodies_at_few_heights_is_replaced`.

**Cost:** Frequent failed rounds can also replace an honest source, which costs a few blocks their early execution.

## The debt went to the next source

**Found by** a model tester's reading of this fix, and reproduced in the simulation of a follower.

**Cause.** A discarded body was charged to the source at its commit. A source that forged bodies for eight heights at once was replaced after three, and its honest successor got the rest of the debt, and was replaced too.

**Fix.** Each pushed body keeps the source at its arrival. **Test:** `forged_bodies_of_a_replaced_source_are_no_debt_of_the_next`.

**Not changed.** An honest follower relays the forged bodies that it executes, so its downstream can rank it last. Those bodies do waste the downstream's time, and the debt ends with them.

## Queued bodies went to the next source too

**Found by** a model tester's reading of the second fix, and reproduced in the simulation of a follower.

**Cause.** A body got the source of the time at which the follower took it from its queue. The bodies that a replaced source had left there were charged to its successor, which was replaced at height 6.

**Fix.** The event names the sender. Both the debt and the miss score count only an upstream's own bodies. **Test:** `queued_bodies_of_a_replaced_source_are_no_debt_of_the_next` fails without the fix.
