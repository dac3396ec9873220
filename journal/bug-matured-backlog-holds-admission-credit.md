# Transactions behind a matured backlog hold their node's credit

**Found by** a model tester of the fix for [an overtaken post-dated payment](bug-payment-overtakes-matured-one.md), of which it is a regression. It needs no fault.

**Symptom.** One account schedules 15,000 batches, and sends 200 more a second once they mature. That validator answered 107 of 140 payments of other accounts with `RateLimited`. Another accepted all.

**Cause.** The account's current transactions wait for its backlog and hold [credit](../docs/overload.md#credit). The commit of a post-dated transaction returns none.

**With [client sessions](client-sessions-chain.md).** Version 1 transactions no longer wait, and that load refused 0 of 140. Within one session they must wait, and 103 of 140 were refused. The script now uses one session.

**Fix.** Another client [overdraws the window](fair-queue.md) up to an equal share. The other signers of the same client [now can too](bug-signers-take-credit-of-their-client.md).

**Tests.** `session_behind_its_matured_backlog_leaves_credit_to_another_client`, and `checks/reproductions/matured-backlog-holds-admission-credit`.
