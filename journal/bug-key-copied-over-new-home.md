# A node trusted the empty vote log of another key

Found by a model tester of the operator's tools.

**Symptom.** Three of four validators ran `init`, copied their old keys over the new ones, and certified a second chain from height 1.

**Cause.** An empty vote log states that its key has never signed, but it did not name that key.

**Fix.** Vote log version 3 names it. The signer treats the log of another key as lost, and the `recover` commands neither export nor adopt it. A copy of that log is saved
before it is replaced. An older log belongs to the signer of its newest vote or, if it is unused, to the key of the `validator.json` that `init` wrote with it. Only an unused log of
an older release whose `validator.json` was replaced too has no trace of its key.

**Test.** `key_that_is_copied_over_a_new_home_starts_as_after_a_lost_disk`, `the_log_of_another_key_is_lost` and
`vote_log_with_the_votes_of_another_key_is_neither_exported_nor_adopted`.

**Cost.** A new format version. A key that was generated elsewhere can no longer be copied into a new home to start a new chain.
