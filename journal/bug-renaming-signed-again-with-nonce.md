# A renaming that was signed again with its nonce named a later order

**Found by:** A lead of a model tester of [former IDs](former-ids.md).

**Symptom:** A renaming of 1 to 2 executes, and another order takes ID 1. The program, which lacks the receipt, signs the renaming again with the same nonce and a new window. The nonce excludes that copy, so no receipt ever ends it, and a cancel of 2 also removes the new order 1.

**Cause:** Only a signing with the same window counted as a repetition.

**Fix:** So does one of a renaming with the same nonce and payload, until the first has expired. A cancel still gets current former IDs in each new window, because a program may refresh one that it holds back.

**Test:** `renaming_with_the_nonce_of_an_unexpired_one_spares_a_later_order`, and `former-ids.test.js`.

**Cost:** Such a signing in Rust visits up to 4,096 earlier ones.
