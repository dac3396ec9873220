# A follower never delivered a cancel whose predecessor had expired

**Found by** a model tester of the fix for the [follower's order](bug-follower-reorders-after-upstream-failure.md).

**Symptom.** The upstream hung, and a payment with a lifetime of 0.3 s expired before the failover. The cancel that named it was `pending`, and did not commit within 15 s.

**Cause.** Each resend repeated the client's predecessor, which no validator could accept any more.

**Fix.** The follower remembers the last 65,536 forwarded transactions that expired, or committed shortly before their expiry. A successor is sent with what they had to follow.
A validator cannot simply ignore an expired predecessor, because an earlier transaction with a longer window may still be pending.

**Test.** `the_successor_of_an_expired_or_briefly_valid_transaction_names_what_is_still_pending`, and `checks/reproductions/follower-loses-cancel-after-expired-predecessor`.

**Cost.** Up to about 15 MB on a follower.
