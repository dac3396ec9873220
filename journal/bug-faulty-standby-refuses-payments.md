# A faulty standby got payments refused although the active endpoint was healthy

**Found by** a model tester of the clients.

**Symptom.** The second of two endpoints answered `InvalidTransaction`. With a clock 9 s ahead, 48 of 80 Python payments were `Refused`. Stalls of 2 s did the same, and a standby that dropped transactions let them expire.

**Cause.** Transactions became overdue by the local clock, although no block could have included them. The standby's answer to the copy then moved the stream there.
The endpoint that a stream has left was also excluded from the failover of all its later transactions, so one refusal was final.

The bug is open. `checks/known_issues/faulty-standby-refuses-payments` and four tests in `crates/client/tests/routing/light_load.rs` are expected failures.

## A reverted fix

Commit 2d311e6a added three rules, and the script passed. A model tester of the router then found that two of the rules lost valid transactions in other cases, so all three were reverted.

| Rule | Regression | Script in `checks/reproductions` |
|---|---|---|
| A transaction with one refusal may go to an endpoint that its stream has left | One correct refusal by the honest endpoint returned the whole stream to the faulty ones. Behind two of them, 266 of 475 valid payments were refused, against 0 before | `invalid-payment-returns-session-to-faulty-endpoints` |
| No copy goes to another node until the block time has passed `valid_from` | The client stops tracking a transaction by its own clock. With a clock 12 s ahead and a lifetime of 4 s, a dropped presigned payment never reached the honest endpoint | `fast-clock-never-checks-dropping-endpoint` |
| Another node's refusal of a copy counts only if the chain has advanced since the submission | None found. It addresses only stalls, and was not tested alone | |

Each regression also has a test in `light_load.rs`, which failed before the revert.

**Wrong guess.** Allowing the return also in a session that an unpaid removal blocks: new transactions then kept the stream between two endpoints, and it never collected enough blocking verdicts.

## Not tried

- Sending the copies as now, and ignoring their answers until the block time has passed `valid_from`.
- Keeping an endpoint eligible for failover if only an overdue copy moved the stream away from it.
- Trusting an acceptance in a backlog. The client sees the same answers as from a faulty active endpoint that keeps accepting an unpaid transaction, beside an honest standby. That endpoint could then block the session until the window ends.
