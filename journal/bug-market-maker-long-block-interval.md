# The market maker placed no order at long block intervals

**Found by:** A model tester of the clients, on the unchanged programs.

**Symptom:** At 2.5 s blocks, every batch expired.

**Cause:** The lifetime of a batch was always 2 s, and the deadline 5 s.

**Fix:** Both grow in proportion to a block interval above 1 s.

**Test:** `test_quotes_follow_the_tick_size_and_the_block_interval` in `python/tests/test_market_maker.py`.

**Cost:** On such a chain, the orders of a killed process stay open for five block intervals.
