# A rate limit was reported as a false certificate

**Found by:** A model tester of the clients, on the unchanged programs.

**Symptom:** After a parameter change, a new client whose `getValidatorChanges` was rate-limited raised `VerificationError` and suspended the honest
node.

**Cause:** The client discarded the error of that call, and reported the certificate that it could not verify yet.

**Fix:** It reports the error of that call. Within a reply to a submission it counts as a lost reply, and never as a refusal.

**Test:** `a_failed_call_for_change_proofs_is_no_false_answer` in `crates/rpc/tests/end_to_end/negative_outcomes.rs`.

**Cost:** None.
