# The reference model let an unpaid cancel void orders

**Found by:** A model tester that checked a record with accounts that often cannot pay.

**Symptom:** `checks/replay.py` expected an order to be void if a cancel that was signed after it had failed with `insufficient_fee` before it. The chain rests that order, as docs/guarantees.md states.

**Cause:** The model recorded the items of every authorized transaction.

**Fix:** It records none of an unpaid one.

**Test:** `python/tests/test_reference_model.py`.
