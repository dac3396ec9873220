# A new client hung in a forked worker

**Found by:** A model tester of the clients, on the unchanged programs.

**Symptom:** A few workers blocked forever while the parent followed a stream.

**Cause:** The child reused the parent's cache of the chain, whose locks a thread of the parent may have held. By its source, `parking_lot` also
shares one table of waiters among all locks, which a child inherits. Which of the two blocked was not established.

**Fix:** Caches are keyed by process ID, and the client and the Python package use the standard locks, which have no global state.

**Test:** `test_forked_process_shares_no_cache_with_its_parent` in `python/tests/test_concurrency.py`. No test covers the table of waiters.

**Cost:** None.
