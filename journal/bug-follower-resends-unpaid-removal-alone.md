# A follower resent an unpaid removal and its successor separately

**Found by:** A model tester of the pool, in the change that includes unpaid removals before a paying successor.

**Symptom:** The upstream that had accepted both died before it gossiped them. After 80 resends to three healthy upstreams, none of 10 payable successors was in a block.

**Cause:** Each had its own resend deadline, from its own `valid_from`, and no upstream admits either alone.

**Fix:** A resent transaction carries copies of the accepted removals directly before it, in the same call.

**Test:** `successor_is_resent_in_one_call_with_the_removals_before_it`.

**Cost:** A resend can send a removal twice.
