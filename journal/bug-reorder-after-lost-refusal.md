# A lost refusal reordered a signer that repeated a nonce or shared a transaction

**Found by** a model developer of the [signer order](bug-reorder-at-failover-in-overload.md).

**Symptom.** A node refused a payment with `RateLimited`, and the reply was lost. The signer's next payment executed first, although every node was honest. That needed
an earlier unresolved transaction with the first payment's nonce, or one between the payments that another client had sent (`--shared-bytes`).

**Causes.** The library never named a [duplicate](bug-passed-duplicate-nonce-is-resent.md), even of an expired transaction. And a node took a pending or committed predecessor as proof of all
earlier ones, although another client may have sent it without naming any.

**Fix.** A duplicate is skipped only while the holder of its nonce is likely to execute. While earlier sends are unanswered, a predecessor has a *chain sum*, and the node requires a record that
this very submission of it found its own predecessor. A refusal on any path leaves no record. A flag instead of the sum lost, because the record of an earlier submission satisfied it.
This also replaces the library's guesses about [old resubmissions](bug-resubmission-abandons-pending-payment.md).

**Tests.** `duplicate_of_an_ended_transaction_is_a_predecessor`, `predecessor_from_another_client_does_not_hide_a_missing_earlier_transaction` and `random_order`;
`checks/reproductions/reorder-after-lost-refusal`.

**Cost.** Up to 21 more bytes per predecessor in JSON and 9 in the feed, which has version 4. A validator keeps up to 131,072 records, about 7 MB. A follower does not forward a transaction
that it has committed, so a resend to a follower that begins with two of those takes one more round trip.
