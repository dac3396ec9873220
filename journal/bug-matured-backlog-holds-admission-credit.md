# Transactions behind a matured backlog hold their node's credit

**Found by** a model tester of the fix for [an overtaken post-dated payment](bug-payment-overtakes-matured-one.md), of which it is a regression. It needs no fault, and **is still open**.

**Symptom.** One account schedules 15,000 batches, and sends 200 more a second once they mature. That validator answered 107 of 140 payments of other accounts with `RateLimited`. Another accepted all.

**Cause.** The account's current transactions wait for its backlog and hold [credit](../docs/overload.md#credit). The commit of a post-dated transaction returns none.

**With [client sessions](client-sessions-chain.md).** Version 1 transactions no longer wait, and that load refused 0 of 140. Within one session they must wait, and 103 of 140 were refused. The script now uses one session.

**Possible fix, not tried.** Refuse a current transaction while its signer has more matured work than the admission window.

**Test.** `checks/known_issues/matured-backlog-holds-admission-credit`.
