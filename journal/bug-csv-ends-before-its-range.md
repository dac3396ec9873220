# A CSV export could end before its range

**Found by:** A model's reading of the command line, after a tester had found the same in the TypeScript history.

**Symptom:** With an endpoint that was a few seconds behind, `query history --csv --to-height H` exited with 0 and lacked the last entries.

**Cause:** A page is complete only as of its header, and a CSV file has none.

**Fix:** The export follows the blocks until the range is complete, or until a block's time shows that its end is over 5 s in the future.

**Test:** `test_csv_waits_for_the_end_of_its_range` in `python/tests/test_decoded_transactions.py`.

**Cost:** An export with a future `--to-height` takes 5 s longer. In a stall, one whose range ends after the last block fails.
