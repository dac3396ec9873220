# A renaming that was signed again with its nonce names a later order

**Found by:** A lead of a model tester of [former IDs](former-ids.md).

**Symptom:** A renaming of 1 to 2 executes, and another order takes ID 1. The program, which lacks the receipt, signs the renaming again with the same nonce and a new window. The nonce excludes that copy, so no receipt ever ends it, and a cancel of 2 also removes the new order 1.

**Cause:** Only a signing with the same window counts as a repetition.

**Tried and reverted:** A renaming with the nonce and the payload of an unexpired one counted as its repetition, and kept its bound. A model tester of cancels then found the opposite case: the first is refused, a replacement
that keeps ID 1 raises the order's `valid_from`, and the retry is refused too. The cancel of 2 left the order open, in both libraries. That is worse, because an open order can fill.

**Open.** The library would have to know which of the two copies has executed. A program avoids the bug by submitting the same bytes again, or by not reusing the old ID before the receipt.

**Test:** `retry_of_an_executed_renaming_spares_a_later_order` is the expected failure. `retry_of_a_refused_renaming_reaches_a_repriced_order`, `former-ids.test.js` and `checks/reproductions/repeated-nonce-hides-renaming` show the opposite case.
