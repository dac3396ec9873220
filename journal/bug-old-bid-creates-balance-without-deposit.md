# The fill of a bid from before the deposit creates a balance without one

**Found by:** A model's review of [deposits.md](deposits.md). **No bug:** it follows from a promise, and each alternative is worse.

**Symptom:** A bid that was placed at a deposit of 0 fills after the deposit has risen, and its owner's new balance holds none. That is at most one entry per such bid, which itself has at least two without a deposit.

Somebody would have to pay at the fill, or the fill would have to be refused.

| Option | Why not |
|---|---|
| The maker pays | It may have no free balance. Another account's transaction would also debit it, so a proposer could no longer tell from the signers whose fees are payable |
| The taker pays | Whoever has placed small bids from many accounts would lock one deposit of the taker for each, and a sweep's cost would have no bound in its payload |
| Cancel the bid when a taker reaches it | A change of the deposit would remove the bids of honest makers, and the book would show liquidity that does not exist |
| Create the balances at the change | The work is unbounded, and they would have no deposit either |

A bid that is placed at a deposit of 1 opens its balance for 1, whatever the deposit is at its fill. The present result is that rule for a deposit of 0.

The released manual promises that no fill needs a deposit, and names the balance that was created without one. If the maker and the taker together own less than one deposit, a fill that leaves a held deposit would have to create
asset 0, or take it from an account that has no part in the trade. So no rule gives both that promise and a deposit for this balance.

**Test:** `fill_of_a_bid_from_before_the_deposit_needs_none_and_adds_at_most_one_entry` has that state, and checks the bound. It replaces an expected failure that demanded a deposit at the fill.
