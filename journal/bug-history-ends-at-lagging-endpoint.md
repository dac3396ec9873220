# A history of the command line ended at a lagging endpoint without notice

**Found by:** A model tester of the clients, twice, in the fix of `bug-csv-ends-before-its-range.md`.

**Symptom:** With a first endpoint 2 s behind and four current ones, `query history --to-height H` omitted the payment of height H, and printed "end of the history". With a clock 10 s slow, so did `--csv`.

**Cause:** Only the export waited for the end of its range, and it decided by the local clock that the end was in the future. The text had no height.

**Fix:** If the range ends after the latest block, both take the highest header of all endpoints. A history that still ends early names its last block on the standard error. The future begins after the later of the clock and the block time.

**Test:** `python/tests/test_lagging_history.py`.

**Cost:** Such a read waits for the timeouts of silent endpoints.

**What failed:** A first line with the height in every text. It broke the programs that read the first entry, as the test of the HTTP walkthrough does.
