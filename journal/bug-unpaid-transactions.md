# An honest proposer included transactions that could not pay

**Found** by a model tester of the exchange: 1,000 transfers with large memos committed with `insufficient_fee`, at no cost to their sender.

**Cause.** The proposer executed its draft once, removed what was unpaid, and proposed the rest. A removal changes the balances that later transactions find.

**Fix.** A verdict counts only for the exact block, so the remainder is checked again, [three times at most](bug-unpaid-cascade-starves-cancels.md). After that the
proposer keeps only what pays even if every earlier operation takes the most that it can. That bound survives any removal. The rest stays in the pool.

**Cost.** A draft with an unpaid transaction is checked at least twice, and each check may execute it and its ancestors.

**Tests.** `block_has_no_transaction_that_the_removal_of_another_has_left_unpaid` in `crates/workers/tests/workers/fees.rs`, and
`transaction_that_is_not_uncertain_pays_whichever_others_are_removed` in `crates/exchange/tests/funding.rs`.
