# A faulty standby got payments refused although the active endpoint was healthy

**Found by** a model tester of the clients.

**Symptom.** The second of two endpoints answered `InvalidTransaction`. With a clock 9 s ahead, 48 of 80 Python payments were `Refused`. Stalls of 2 s did the same, and a standby that dropped transactions let them expire.

**Cause.** Transactions became overdue by the local clock, although no block could have included them. The standby's answer to the copy then moved the stream there.
The endpoint that a stream has left was also excluded from the failover of all its later transactions, so one refusal was final.

**Tests.** `checks/reproductions/faulty-standby-refuses-payments`, and `crates/client/tests/routing/light_load.rs`.

## A reverted fix

Commit 2d311e6a added three rules, and the script passed. A model tester of the router then found that two of the rules lost valid transactions in other cases, so all three were reverted.

| Rule | Regression | Script in `checks/reproductions` |
|---|---|---|
| A transaction with one refusal may go to an endpoint that its stream has left | One correct refusal by the honest endpoint returned the whole stream to the faulty ones. Behind two of them, 266 of 475 valid payments were refused, against 0 before | `invalid-payment-returns-session-to-faulty-endpoints` |
| No copy goes to another node until the block time has passed `valid_from` | The client stops tracking a transaction by its own clock. With a clock 12 s ahead and a lifetime of 4 s, a dropped presigned payment never reached the honest endpoint | `fast-clock-never-checks-dropping-endpoint` |
| Another node's refusal of a copy counts only if the chain has advanced since the submission | None found. It addresses only stalls, and was not tested alone | |

Each regression also has a test in `light_load.rs`, which failed before the revert.

**Wrong guess.** Allowing the return also in a session that an unpaid removal blocks: new transactions then kept the stream between two endpoints, and it never collected enough blocking verdicts.

## The fix: a copy only adds

| The answer to a copy | Before | Now |
|---|---|---|
| Invalid, or a missing predecessor | A refusal, which moved the stream or abandoned the transaction | The node that has accepted the transaction is asked again, and its answer counts |
| Not heard of | The stream moved there, and the acceptor was blamed | The stream's other transactions are copied there too. It moves, and the acceptor is blamed, if a confirmation follows within 1.5 times `resend_timeout` |

Two pairs of cases give the client the same answers, so no rule can tell them apart. The design makes the wrong guess harmless instead.

**A dropping acceptor, or a lying standby in a backlog of 1 to 2 s.** In both, a confirmation follows the reported loss, so an honest endpoint can still be suspended. Therefore:

- an endpoint that is suspended for dropping still gets copies and failovers;
- the copies of one transaction go to each endpoint in turn;
- refusals count per transaction and distinct endpoint, and a transaction that has used up the stream's endpoints goes to one that has not refused it. The reverted rule lacked this: it counted refusals, so two faulty endpoints could supply three.

**An acceptor that keeps accepting an unpaid transaction, or a standby that lies about a valid one.** The earlier endpoint of the list decides. A faulty first endpoint that does this now delays the
successors until the last sixth of the window, 20 s by default, unless `max_refusal_count` others refuse; before, it was about 1 s. Cancels still pass after 2 s. In exchange, a faulty standby can harm only a transaction that the chain has omitted for that long.

## Wrong guesses

- **"The acceptor's silence shows that it dropped the transaction."** A node that drops a submission still sends its confirmation when another node has gossiped it.
- **Choosing the target of a check by its first transaction alone.** Under load each call mixed first and second copies, so the second ones went to the same dropping node. Two droppers cost 6.7 s instead of under 3. A node that has reported a loss now ranks lower until it confirms something.
- **Skipping transactions that had been copied once** when spreading a stream. Behind two droppers, transactions expired.
- **"A suspended honest endpoint still gets every transaction."** With two lying standbys and a backlog of 9 s, only the slow oldest transaction was ever copied, and the droppers held its successors until they expired.
  A repeated report by one node no longer renews the suspicion, and a check at a preferred endpoint spreads the stream even if it finds no loss.
