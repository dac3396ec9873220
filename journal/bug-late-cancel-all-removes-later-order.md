# A late cancel-all removes its signer's later order

**Found by** a model tester of the [signer order](signer-order.md). It needs no fault, and **is still open**.

**Symptom.** An account without a free balance submits a cancel-all of an empty market, a cancel that frees the balance, and a bid in that market. The cancel-all executes last and removes the bid, for 5 of 5 traders.

**Cause.** It removed nothing at its position, so it could not pay, and only that proposer dropped it. [Removals may execute late](bug-unpaid-replacement-executes-late.md), which also says why.

**Test.** `checks/known_issues/late-cancel-all-removes-later-order`.

**Cost.** None, since nothing was changed.
