# Adoption after a first start left the validator without a vote

Found by a model tester of the operator's tools.

**Symptom.** `recover adopt-vote-log` reported success, but the validator signed nothing for two windows, which stalled a chain that needed it.

**Cause.** The first handshake turned the assumed rollback into durable bounds, and the log did not record that only the copy had caused them.

**Fix.** The log keeps the bounds from before the copy, and adoption restores them. A marker that is ahead, a signature that a peer reveals, or a further copy erases that record,
because the bounds then have another cause. The command prints a bound that remains.

**Test.** `home_that_is_adopted_after_a_first_start_votes_at_once`, `an_adoption_lifts_only_the_bounds_that_a_copy_alone_caused` and
`mark_of_a_copy_survives_a_restart_but_no_other_copy_or_rollback`.

**Cost.** Adopting an old backup is now as dangerous after a first start as before it, unless a peer has revealed a lost vote.
