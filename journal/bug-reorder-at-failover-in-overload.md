# A failover in an overload still reorders one signer's transactions

**Found by** a model tester of the fix for the [overload](bug-reorder-in-overload.md). **It is still open.**

**Symptom.** With regional latency, 40,000 tx/s and clients with four endpoints, a few confirmed payments executed up to 10 blocks after later ones. One endpoint, or no overload, shows none.

**One cause.** After a refusal, the client moved a signer's stream and kept sending new transactions. The new node could refuse a resend that was pending
at the old one, and accept a later call. Only a move away from a failed endpoint waited for the answers.

**Fix, in part.** Every move holds new transactions until the resends that may be pending are answered.

**Test.** `new_transaction_waits_for_the_answer_to_a_resend_that_may_be_pending`.

**Result.** One run with paused validators had no inversion, and one without pauses had two in about 7,700 confirmed payments. The cause of those is not traced. Two candidates: one stream's
resends can be split over several calls, and a stream continues past a transaction that has used up `max_send_count` although it may be pending.

**Cost.** After such a move, a signer's new transactions wait for one answer. In `predict`, refusals end about 4 s after a fivefold overload, instead of 2 s.
