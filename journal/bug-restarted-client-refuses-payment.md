# A restarted application saw its committed payment as refused

**Found by:** A model tester of the clients, on the unchanged programs.

**Symptom:** A payment with the caller's `valid_from` was `Refused` when a new client submitted the stored bytes to an endpoint that was down.

**Cause:** The client inferred the signing time from `valid_from`, which the signer chooses.

**Fix:** It infers nothing from the bytes: only a transaction that this process recorded when it signed it, after it created the client, can be
`Refused`.

**Test:** `only_the_first_submission_of_new_bytes_is_refused` in `crates/rpc/tests/end_to_end/negative_outcomes.rs`.

**Cost:** The refusal of a transaction that was signed elsewhere is `Unknown`, unless the caller uses `record_signing`.
