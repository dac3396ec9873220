# A faulty standby got payments refused although the active endpoint was healthy

**Found by** a model tester of the clients.

**Symptom.** The second of two endpoints answered `InvalidTransaction`. With a clock 9 s ahead, 48 of 80 Python payments were `Refused`. Stalls of 2 s did the same, and a standby that dropped transactions let them expire.

**Cause.** Transactions became overdue by the local clock, although no block could have included them. The standby's answer to the copy then moved the stream there.
The endpoint that a stream has left was also excluded from the failover of all its later transactions, so one refusal was final.

**Fix.** No copy goes to another node until the block time has passed `valid_from`. Another node's refusal of a copy counts only if the chain has advanced since the submission.
A transaction with one refusal may go to an endpoint that its stream has left.

**Wrong guess.** Allowing that return in a session that an unpaid removal blocks: new transactions then kept the stream between two endpoints, and it never collected enough blocking verdicts.

**Test.** `crates/client/tests/routing/light_load.rs`, and `checks/reproductions/faulty-standby-refuses-payments`.

**Cost.** With a clock that is over 5 s ahead, a loss is found only once the transaction could have executed, and up to one `resend_timeout` later.

## Open

If blocks commit and omit a transaction for over `resend_timeout`, as in a backlog, a standby can still revoke its acceptance. The client sees the same answers as from a faulty active endpoint that keeps accepting
an unpaid transaction, beside an honest standby. Trusting the acceptance would let that endpoint block the session until the window ends. This was not tried.
