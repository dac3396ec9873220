# A replacement or removal that could not pay executes after its signer's later cancel

**Found by** a model developer, as what remains of the [unpaid payment](bug-unpaid-payment-executes-after-later-ones.md). It needs no fault.

**Symptom.** A trader submits a bid that holds its whole balance, a replacement, and the cancel of the bid. The replacement executes after the cancel, for 5 of 5 traders. So does a cancel that found no order.

**Cause.** Both are exempt from the rule that keeps a passed transaction unpaid, and the other proposers still hold them.

**What was tried.** Without the exemption the order holds, but the replacement [leaves its old order open](bug-dropped-replacement-leaves-order-open.md), which is the worse error. A removal that another has
overtaken must still take effect, and nothing tells it from one that found no order at its position. Including either in its position as unpaid would be free work without a bound.

Proposers now defer the signer's later orders and payments while either is pending, so only removals pass it.

**Why the rest stays.** The cancel must execute without a balance, and the replacement cannot pay before it. That leaves three outcomes, and each breaks a promise: it is included unpaid, it executes
after the cancel, or it never executes, and a later cancel of its new ID leaves the old order open. The second is the least harmful.

**Test.** `checks/reproductions/unpaid-replacement-executes-late`, also with `--removal`.

**Cost.** None, since nothing was changed.

**Resolution.** In a client session the cancel needs a skip of the unpaid transaction, which then cannot execute. The script passes unchanged. See [the ports](session-ports.md).
