# A replacement that never executes leaves its order open after the cancel of its chain

**Found by** a model tester of the clients, on a chain with a fee and with no fault. **It is still open.**

**Symptom.** A maker sent a bid that held its whole balance, the replacement of ask 1 by 2, the cancel of the bid, the cancel of 2 and another such bid. A validator accepted all five.
The cancel of 2 was confirmed with `order_not_found`, the replacement had no outcome, and ask 1 filled.

**Cause.** The replacement could not pay, so no proposer included it. Only its execution tells the chain that 2 stands for 1. The same holds for a link that is refused or expires.

| Option | Verdict |
|---|---|
| The proposer also drops the later transactions | The order stays open as well, and an account without a balance could not cancel |
| An unpaid replacement cancels its old order | A maker that runs out of free balance would lose every order that it requotes, although a failed replacement keeps its position |
| A voided replacement executes without a balance, like a removal | It covers one link. Of two unpaid links, the later one removes nothing, so including it would be free work without a bound |
| Admission reserves what pending bids will hold | The replacement is refused sooner, and the order stays open all the same |

None covers a link that expires: the cancel's bytes do not name the old order, so no execution rule can reach it. A batch of cancels that names the ID of each unconfirmed link does, as does a cancel-all.

**Partial fix.** The first version of the fix for [unpaid payments](bug-unpaid-payment-executes-after-later-ones.md) kept such a replacement unpaid for good, also when the cancel of the bid had freed the balance.
Replacements are exempt from that rule, so one that can pay later still executes, out of order, and ends its order.

**Tests.** `checks/known_issues/dropped-replacement-leaves-order-open`, and `replacement_that_a_removal_without_a_balance_has_passed_still_ends_its_order` for the exemption.

**Cost.** A replacement that could not pay at its position can execute after its signer's later transactions.
