# The schema of errors lacked `PredecessorMissing`

**Found by:** A model tester that validated the answers of a fault run against `docs/openrpc.json`.

**Symptom:** A validating client rejected a whole `sendTransactions` result that had an item with error 1008.

**Cause:** The list of codes ended at 1007, although the list of names had the error. No sample of the schema test had it.

**Fix:** The list has 1008.

**Test:** `the_document_has_the_methods_parameters_and_errors_of_the_server` compares the two lists.
