# The market maker exceeded `--max-position`

**Found by:** A model tester of the clients.

**Symptom:** When every quote was taken, the position passed the limit.

**Cause:** Quotes used a position that lags behind the fills, and each batch in flight placed the full size again.

**Fix:** The limit also counts the quotes of each batch until a later one has cancelled them and the fills up to that block are known.

**Test:** `test_position_stays_within_its_limit_when_every_quote_is_taken` in `python/tests/test_market_maker.py`.

**Cost:** With a limit below a few batches, some blocks have no quotes.
