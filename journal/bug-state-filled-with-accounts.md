# One account can fill the state permanently

**Found** by a model's review of the project's records. In `state-filled-with-accounts`, `max_state_entries` is 20,000, and one
account sends 1 unit to as many new addresses. Another user's order then fails with `too_many_keys`.

**Cause.** A new account costs only the fee of one transfer, and a balance entry is never deleted.

**Fix.** Deleting empty balances would not help, because these hold 1 unit. Rules version 5 take a [deposit](deposits.md) per entry, and keep the last eighth of the limit for orders.

**Tests.** `capital_bounds_the_accounts_that_a_user_creates`, `new_accounts_leave_room_for_orders`.
