# A slow node could hold a history in Rust, Python and the command line

**Found by:** A model tester of the clients' record, after the [same bug](bug-slow-node-holds-typescript-history.md) was fixed only in TypeScript.

**Symptom:** The first endpoint answered each page after 8 s with one entry. `query history --csv` wrote 6 of 200 rows in 45 s, although four honest endpoints followed.

**Cause:** Each page went to the active endpoint, only an error moved it, and that node answered every probe.

**Fix:** A page is a call of its own here, so the client's route keeps the record. Pages with a cursor avoid each endpoint that has taken over `request_timeout` for `limit` entries, until all have.
No transfer is interrupted, and the endpoint is not suspended, because a slow link would then move the submissions too. The export takes 8.0 s.

**Test:** `history_leaves_a_node_that_is_slow_to_serve_its_pages`.

**Cost:** On a slow link, the pages rotate through the endpoints.
