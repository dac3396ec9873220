# A passed payment gets its signer's next one refused

**Found by** a model tester of the [signer order](signer-order.md). It needs no fault, and **is still open**.

**Symptom.** A trader sent a bid that held its whole balance, a payment of 970 and a cancel-all. After the cancel's confirmation 980 were free, and a payment of 100 was refused
with `InvalidTransaction`, for 14 of 20 traders.

**Cause, by reading.** No honest proposer includes the [passed payment](bug-unpaid-payment-executes-after-later-ones.md), but its origin drops it only in an own draft. Until then
it reserves its amount there.

**Possible fix, not tried.** Let the fee job of a submission report the height of its signer's unfunded removal, and drop the entries that this has passed before the reservation.

**Test.** `checks/known_issues/passed-payment-reserves-balance`.

**Cost.** None, since nothing was changed.
