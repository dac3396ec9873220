# Cancels or a waiting session got the other signers of their client refused

**Found by** model readings of admission, and left open by [an earlier fix](bug-matured-backlog-holds-admission-credit.md).

**Symptom.** A payment got `RateLimited` while 200 accounts of its address cancelled, or while one session of that address waited behind its matured backlog.

**Cause.** Signers share their client's credit only by turns. Removals always have the next turn, and the credit of a waiting session does not return. Only another client could overdraw.

**Fix.** Those two kinds of holding are *specific* to their signer. Beside them, a new submission of another signer may overdraw out of its turn, until the client's other holdings reach a quarter of an equal share.

**What failed.** The first version counted everything that a signer held above 1/32 of the share as specific. That also widened the window beside one busy account, whose credit does return,
and four admission tests failed. Suspending flows in the fair queue was rejected, because every call would have to resume all of them.

**Tests.** `cancels_of_many_accounts_leave_credit_to_a_payment_of_their_client`, `session_behind_its_matured_backlog_leaves_credit_to_another_signer_of_its_client`, and for the bound
`signers_beside_the_cancels_of_their_client_overdraw_a_quarter_of_a_share`.

**Cost.** Such a client can take a quarter of the overdraft from the others. The total of all credit is unchanged.
