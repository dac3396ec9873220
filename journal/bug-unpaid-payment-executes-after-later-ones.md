# An accepted payment that could not pay executed after its signer's later transactions

**Found by** a model tester of the clients. It needed no fault.

**Symptom.** A trader submitted a bid that held its whole balance, a payment, the cancel of the bid and a second payment. The first payment executed one block after the second, for 5 of 5 traders.

**Cause.** The proposer dropped the unpaid payment from its block and its own pool. The other pools kept it, and it could pay after the cancel.

**Fix.** Execution notes each removal that finds its payer unable to pay. Every earlier transaction of that signer would have been unpaid at its position, so each proposer drops those that its pool held
before that removal committed. The notes are outside the state root and change no result, so a faulty proposer gains nothing, and no rules version is needed.
[Replacements are exempt](bug-dropped-replacement-leaves-order-open.md).

**Test.** `removal_without_a_balance_leaves_the_earlier_transactions_of_its_signer_unpaid`, and `checks/reproductions/unpaid-payment-executes-after-later-ones`.

**Cost.** A pool entry has 8 more bytes. The notes take up to 10 MB. A node lacks those from before
its checkpoint or snapshot, and keeps at least the last 32,768.
