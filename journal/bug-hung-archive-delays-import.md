# A hung archive delayed the import from another by minutes

**Found by:** A model tester of the operator's tools, with `checks/reproductions/hung-archive-delays-import`.

**Symptom:** A new follower had imported none of 20 bundles from a directory after 60 s, because its bucket answered no request.

**Cause:** The archiver's tasks share a thread, and each listing and each read of a whole object waited 30 s for the hung location. Only reads failed fast, and only for 5 s.

**Fix:** For 30 s after a timeout, those requests are [probes](bug-archive-outage-outlasts-its-end.md) of 0.5 s too. Any answer ends that.

**Tests:** The script, and `first_read_after_an_outage_succeeds`.

**Wrong choice:** Two minutes of probes. A model tester showed with `slow-bucket-fails-long-after-outage` that a bucket with a latency of 0.6 s then stayed unused for 117 s. It is now 25 s.

**Cost:** A hung archive still holds the archiver for half of the time.
