# A sponsored account's deadline stopped the example market maker

**Found by:** A model tester who followed the manual, on the unchanged programs.

**Symptom:** An account that the maker's account sponsors set its own cancel deadline. The maker exited with "another process sets the cancel deadline".

**Cause:** It took every entry of the account's stream for a transaction of that account, but a sponsor's stream also has those that it pays for.

**Fix:** `examples/market_maker.py` skips an entry unless its signer, or the account of its delegation, is its own account.

**Test:** `test_deadline_of_a_sponsored_account_does_not_stop_the_sponsor` in `python/tests/test_market_maker.py`.

**Cost:** None.
