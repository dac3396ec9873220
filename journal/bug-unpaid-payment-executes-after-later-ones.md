# An accepted payment that could not pay executed after its signer's later transactions

**Found by** a model tester of the clients. It needed no fault.

**Symptom.** A trader submitted a bid that held its whole balance, a payment, the cancel of the bid and a second payment. The first payment executed one block after the second, for 5 of 5 traders.

**Cause.** The proposer dropped the unpaid payment from its block and its own pool. The other pools kept it, and it could pay after the cancel.

**Fix.** Execution reports each removal that finds its payer unable to pay. Every earlier transaction of that signer would have been unpaid at its position, so at the commit each pool drops those that
arrived before the removal. The report is outside the state root and changes no result, so a faulty proposer gains nothing, and no rules version is needed.
[Replacements are exempt](bug-dropped-replacement-leaves-order-open.md).

Gossip can reach a pool after that commit: it is verified lazily, and a link can be slow. Such a pool drops the signer's earlier gossip until the removal's own arrives, for at most 4 s.
The first version compared heights in each draft instead, which missed that gossip and [dropped too much](bug-presigned-payment-after-cancel-expires.md).

**Tests.** `removal_without_a_balance_leaves_the_earlier_transactions_of_its_signer_unpaid`, `gossip_that_arrives_after_the_commit_of_an_unfunded_removal_is_dropped_up_to_that_removal`,
and `checks/reproductions/unpaid-payment-executes-after-later-ones`.

**Cost.** The state keeps up to 10 MB of such removals, for a draft that was selected before their commit. If the gossip of a removal is lost, that pool lacks for 4 s what was signed before it and sent after it.
