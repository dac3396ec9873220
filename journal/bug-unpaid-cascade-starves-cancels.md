# One user kept every cancel without a free balance out of the blocks

**Found** by a model tester of the exchange, in the first [fix of unpaid transactions](bug-unpaid-transactions.md). An admitted cancel missed 312 blocks and expired.

**Cause.** After two removals the proposer left out every fee in doubt, and four cheap transactions cause two removals.

**Fix.** Only the removal of an unauthorized key's transaction, which may have paid, changes a balance. Whether a key is authorized depends on the execution only if its grant
changes in an undecided block. The first removal now also defers the transactions of such keys, so the second takes only transactions without any effect, and a third check confirms that.
The last resort remains for a block at its work limit, where a removal lets a sweep go further.

**Cost.** A third check. In a block with an unpaid transaction, a new trade key waits until its grant has committed.

**Tests.** `two_removals_defer_no_transaction_that_pays` in `crates/workers/tests/workers/fees.rs`, and
`second_removal_of_a_proposer_leaves_no_transaction_unpaid` in `crates/exchange/tests/funding.rs`.
