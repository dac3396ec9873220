# A hung archive delayed the import from another by minutes

**Found by:** A model tester of the operator's tools, with `checks/reproductions/hung-archive-delays-import`.

**Symptom:** A new follower had imported none of 20 bundles from a directory after 60 s, because its bucket answered no request.

**Cause:** The archiver's tasks share a thread, and each listing and each read of a whole object waited 30 s for the hung location. Only reads failed fast, and only for 5 s.

**Fix:** For two minutes after a timeout, those requests are [probes](bug-archive-outage-outlasts-its-end.md) of 0.5 s too. Any answer ends that.

**Tests:** The script, and `first_read_after_an_outage_succeeds`.

**Cost:** The first timeout, and one every two minutes, still holds the archiver for 30 s. A bucket that needs over 0.5 s for every request can stay unused for two minutes after an outage, unless a block or a manifest is read.
