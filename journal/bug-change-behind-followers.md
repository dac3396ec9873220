# A change failed behind four followers

**Found by:** A model tester of the clients, on the unchanged programs.

**Symptom:** `parameters submit` failed although a validator was its fifth endpoint.

**Cause:** Each follower's refusal counted toward `max_read_attempt_count`.

**Fix:** The submission of a change tries every endpoint.

**Test:** `a_change_reaches_a_validator_behind_any_number_of_refusing_endpoints` in `crates/rpc/tests/end_to_end/bounded_calls.rs`.

**Cost:** An invalid change is sent to every endpoint before it fails.
