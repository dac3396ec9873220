# One slow endpoint prevented a verified expiry

**Found by:** A model tester of the clients, on the unchanged programs.

**Symptom:** With ID lists delayed by 3 s, the outcome was `Unknown`, although three endpoints were honest.

**Cause:** Each of hundreds of calls stayed within its own timeout, so nothing caused a failover.

**Fix:** A scan that takes twice `request_timeout` continues at the next endpoint, and that time doubles after each pass over the endpoints. The cache
of ID lists evicts by insertion, so that a full one keeps the progress of an old window.

**Test:** `an_expiry_is_verified_although_the_first_endpoint_withholds_its_id_lists` in `crates/rpc/tests/end_to_end/bounded_calls.rs`.

**Cost:** A long scan abandons up to 20 downloads at each change of endpoint.
