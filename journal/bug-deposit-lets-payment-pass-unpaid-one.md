# A deposit let a payment pass an unpaid one of its signer

**Found by** a model developer, as a variant of the [unpaid payment](bug-unpaid-payment-executes-after-later-ones.md). It needed no fault.

**Symptom.** One call had a bid that held a trader's whole balance, a payment, another account's deposit and a second payment. The second payment executed first, for 5 of 5 traders.

**Cause.** The proposer dropped the first payment and kept the second, which the deposit had funded. The next proposer still had the first.

**Fix.** A proposer also drops what follows an unpaid transaction of its signer, unless a removal without a balance has ended that one. The next proposer includes both in order. The check skips
them while it executes the draft. Removing them afterwards would change balances, and so let one user [force the last resort](bug-unpaid-cascade-starves-cancels.md).

**Tests.** `crates/exchange/tests/draft_order.rs`, and `checks/reproductions/deposit-lets-payment-pass-unpaid-one`.

**Cost.** Those transactions wait for the next proposer. With a single validator they wait for their client's resend.
