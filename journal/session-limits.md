# What a session cannot promise

Each of these keeps an expected-failure test. In none is an outcome false: the transaction that did not execute is `Refused` or `Expired`.

## A cancel in a run of over 16 that cannot pay

An abandoned order can still execute, its cancel cannot pay until it has, and a payable cancel waits behind both. Nodes include 16 such cancels for one fee. Beyond any such bound, one of three things must give:

| Choice | Breaks |
|---|---|
| Nodes include the whole run | The bound on unpaid work |
| The payable cancel waits until the order's window ends | Its 400 ms. Its own order can fill meanwhile |
| **The library skips the run** | A proposer can put the order before that skip, so it stays open although its cancel was submitted |

No skip can depend on the order's absence: the rule `after <= floor < valid_from` holds whether the order or its own skip has raised the floor. A cancel after the order's receipt would be a [reissue](bug-reissued-cancels.md).
So no fix exists under this rule of validity. A skip that is valid only at `floor == after` would be one. It changes block validity, the pool and the transaction format, and was not tried. The library would also have to take back the `Refused` of each cancel if the order came first.

**Tried:** the second choice, as one condition in `pass_blocking_removals`: no cancel is passed behind an abandoned order that a node may have. It removes the bug, and the other 102 tests of the router pass.
On four validators with development builds, a maker then sent a bid that held its whole balance, 20 pairs of a bid and its cancel, and the cancel of a resting order. That cancel expired after 25.3 s in 3 of 3 runs. Without the change it
was confirmed, after 2.5 to 6.0 s. So the change leaves an order open in plain use, to protect one that needs funds and a late proposer. It was reverted.

**Tried again** after nodes began to [refuse a pending run at once](bug-pending-run-hides-blocking-cancels.md), with the same condition and scenario. The cancel again expired after 25.3 s in 3 of 3 runs, so it was reverted.
That fix changes when nodes give their verdicts, and not what they include. It shortens the time from the refusal of the order to the skip of its cancel, so more pools may still have the order then.

## One of two endpoints is down

The only node that answers calls a cancel blocking. The client gets the same messages if that node is honest, and if it lies while the honest one is slow. In the second case a skip would let one node suppress a valid
cancel or revocation, which [was a bug](bug-reissued-cancels.md). So no rule on verdicts serves both, and the successor waits for the end of the cancel's window. It takes a run of over 16 unpaid cancels, or a node of an earlier release.

**Tried:** to count only the endpoints that are not suspended. The expected failure then passes, as do the other 102 tests of the router. But its messages are exactly those of the second case, so one lost reply of the honest node would let the other suppress a revocation. It was reverted.

Not tried: proofs of the balances and of the absent order could replace the verdicts. The client would have to repeat the node's trial of a removal, with sponsors, aliases and former IDs, in both languages.

## A silence of over 400 ms

After 400 ms without an acceptance, a payment may be on its way, or may never be accepted. The client has the same history in both cases. If the cancel behind it waits, the second case breaks the 400 ms.
If it passes, the first case loses the payment, because the chain then forbids it. The session passes: `Expired` is verified, so the payment can be signed again, whereas a fill is final. A payment in its own session is never passed.

## Version 1 has no order

A version 1 transaction signs no predecessor. Two payments that must stay in order therefore have the same bytes as two independent ones, and whoever has seen the refused first can submit it again within its window.
A rule that a later `valid_from` ends the earlier ones would expire the independent payments, such as those of parallel workers, which is what version 1 is for. Sessions are the fix.

## Presigned payments in workers

A parent signs 200 payments in its default session, and workers submit them out of order. The same signing calls are those of a program that submits them itself and relies on their order, so no rule at the signing serves both.
A worker cannot sign a skip. It now says why it waits: the library logs a warning after eight answers of `PredecessorMissing` for a transaction of another process, and Python adds the cause and the remedy to the error.
`test_expiry_of_a_presigned_payment_names_its_missing_predecessor` shows that.

## Fault tests

Three fault tests excused any 1% of a session load once any cancel of the run had taken 375 ms. The gate now records its reason for each transaction, and the load reports it. Each unconfirmed transaction must have been
abandoned as `unaccepted` or `omitted`, which only an overdue cancel of its own session does. The limit of 1% stays.
