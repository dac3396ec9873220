# One account can fill the state permanently

**Found** by a model's review of the project's records. In `state-filled-with-accounts`, `max_state_entries` is 20,000, and one
account sends 1 unit to as many new addresses. Another user's order then fails with `too_many_keys`.

**Cause.** A new account costs only the fee of one transfer, and a balance entry is never deleted.

**Why it stays open.** Deleting empty balances would not help, because these hold 1 unit. A deposit or a minimum balance per entry
would fix it, and is a new economic rule. Validators can raise `fee` or `max_state_entries` by a parameter change.

**Test.** `checks/known_issues/state-filled-with-accounts`.

**Cost.** None, since nothing was changed.
