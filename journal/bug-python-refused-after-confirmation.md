# A committed payment was reported as refused when it was submitted again

**Found by:** A model tester of the clients, on the unchanged programs.

**Symptom:** After a timeout and the loss of the only endpoint, the second submission raised `TransactionRefusedError`.

**Cause:** The client forgot resolved transactions, and took any bytes that were newer than itself for a first submission.

**Fix:** The process records each transaction that it signs, and the first submission removes the record. Only that submission can be `Refused`.
Python has `resubmit_transaction` for bytes that another process may have sent.

**Test:** `only_the_first_submission_of_new_bytes_is_refused` in `crates/rpc/tests/end_to_end/negative_outcomes.rs`, and
`test_only_the_first_submission_is_refused` in `python/tests/test_client.py`.

**Cost:** The refusal of a second submission is `Unknown`, even if the first was refused too.
