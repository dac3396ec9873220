# A stream reported a stall long after `stream_timeout`

**Found by:** A model tester of the clients, on the unchanged programs.

**Symptom:** With six endpoints, the error came well after 30 s.

**Cause:** The timeout was checked only after every endpoint had failed once more.

**Fix:** It also interrupts a wait. The next call continues with the remaining endpoints.

**Test:** `a_stream_fails_after_its_timeout_however_many_endpoints_remain` in `crates/rpc/tests/end_to_end/bounded_calls.rs`.

**Cost:** None.
