# Each commit checked every resent transaction

**Found by** a model's reading of the [resends](bug-reorder-in-overload.md).

**Symptom.** A client that resent a large backlog of another origin, such as matured post-dated transactions, cost the engine one lookup for each of them at every commit. It was not timed.

**Cause.** `Resends::remove_finished` walked all records.

**Fix.** A commit checks 1,024 records in turn, and each new record two. A finished transaction is filtered out before it would be published.

**Test.** `commit_checks_a_bounded_number_of_resends_and_no_committed_one_is_published`.

**Cost.** A finished record stays until its turn.
