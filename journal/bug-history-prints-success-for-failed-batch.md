# The history printed `success` for a failed batch

Found by a model tester of the operator's tools.

**Symptom.** `query history` and `watch account` printed `success` for a per-item batch whose items had all failed.

**Cause.** Only a failure of the whole transaction was printed.

**Fix.** The line names each failed item. A truncated order and an incomplete cancel-all, which also read as `success`, are named too.

**Test.** `failed_and_incomplete_results_are_no_success`.

**Cost.** None.
