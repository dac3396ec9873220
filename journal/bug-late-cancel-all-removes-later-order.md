# A late cancel-all removes its signer's later order

**Found by** a model tester of the [signer order](signer-order.md). It needs no fault.

**Symptom.** An account without a free balance submits a cancel-all of an empty market, a cancel that frees the balance, and a bid in that market. The cancel-all executed last and removed the bid, for 5 of 5 traders.

**Cause.** It removed nothing at its position, so it could not pay, and only that proposer dropped it. [Removals may execute late](bug-unpaid-replacement-executes-late.md), which also says why.

**Fix.** A proposer keeps an unpaid removal in its pool, and defers the signer's later transactions, except removals, to a block in which it can pay. The cancel-all thus precedes the bid.
It still follows the cancel that funds it.

**Tests.** `unpaid_removal_defers_a_later_order_and_no_later_removal`, and `checks/reproductions/late-cancel-all-removes-later-order`.

**Cost.** Each such removal delays its signer's later orders and payments by one block.
