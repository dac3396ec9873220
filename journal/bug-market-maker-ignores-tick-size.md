# The market maker placed no order at a tick size above 1

**Found by:** A model tester of the clients, on the unchanged programs.

**Symptom:** It paid for every batch and exited with 0.

**Cause:** It stepped prices by 1.

**Fix:** It follows the chain's parameters, prices in ticks, and fails if `--quantity` is no multiple of the lot size.

**Test:** `test_quotes_follow_the_tick_size_and_the_block_interval` in `python/tests/test_market_maker.py`.

**Cost:** Two reads per second.
