# A trade key's unfunded cancels drop its orders for another account

**Found by** a model tester of the fix for [equal windows](bug-equal-valid-from-reorders-unpaid-payment.md), of which it is a regression. It needs no fault.

**Symptom.** One key alternates cancels for an account without a free balance and bids for a funded one, with `valid_from` in whole seconds. On 40 ms links, 195 of 200 accepted bids expired.
With a strictly increasing `valid_from`, as the libraries sign by default, none did.

**Cause.** A bid waits for the commit of the cancel before it. `DraftOrder` is per signer and payer, so the next cancel does not wait. `remove_passed` is per signer, so that cancel's commit drops the bid.

**Fix, tested but not merged.** `DraftOrder::check_request` records the payer of each signer's deferred transactions, and defers a removal without a balance if its signer has one for another payer.
With those 15 lines the script passed five times; the simulator was not run. Such a cancel would wait for the commit of the previous one.

**Test.** `checks/reproductions/unfunded-cancel-drops-other-accounts-order`.

**Resolution.** Client sessions replaced the rule that dropped a signer's transactions before an unfunded cancel. The script passes in version 1 and in version 2. See [the ports](session-ports.md).
