# A failed scrape repeated `ConflictingVotes` and `ArchiveCopyLost`

**Found by:** A model tester of the operator's tools, with a paused node and with `promtool`.

**Cause:** To catch an event before the first scrape, both rules fired for a counter above 0 that had no sample one window earlier. A failed scrape leaves none either.

**Fix:** They compare the counter with its last sample of the day before that window. A changed value or start time still fires, so a long outage of the scrapes hides no event.

**Test:** Two cases in `deploy/alerts.test.yml`. The first fails with the old rules.

**Cost:** An old event fires once more after a day without any scrape.
