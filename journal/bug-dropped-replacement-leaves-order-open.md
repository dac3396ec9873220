# A replacement that never executes leaves its order open after the cancel of its chain

**Found by** a model tester of the clients, on a chain with a fee and with no fault.

**Symptom.** A maker sent a bid that held its whole balance, the replacement of ask 1 by 2, the cancel of the bid, the cancel of 2 and another such bid. A validator accepted all five.
The cancel of 2 was confirmed with `order_not_found`, the replacement had no outcome, and ask 1 filled.

**Cause.** The replacement could not pay, so no proposer included it. Only its execution tells the chain that 2 stands for 1. The same holds for a link that is refused or expires.

| Option | Verdict |
|---|---|
| The proposer also drops the later transactions | The order stays open as well, and an account without a balance could not cancel |
| An unpaid replacement cancels its old order | A maker that runs out of free balance would lose every order that it requotes, although a failed replacement keeps its position |
| A voided replacement executes without a balance, like a removal | It covers one link. Of two unpaid links, the later one removes nothing, so including it would be free work without a bound |
| Admission reserves what pending bids will hold | The replacement is refused sooner, and the order stays open all the same |

**Fix.** Replacements are exempt from the rule that ends [unpaid payments](bug-unpaid-payment-executes-after-later-ones.md). Once the cancel of the bid has freed the balance, the proposer
defers the signer's later transactions, so the next block has the replacement ahead of the cancel of 2 and the second bid. [A link that never executes](bug-refused-replacement-leaves-order-open.md) is still open.

**Tests.** `unpaid_replacement_defers_the_cancel_of_its_new_id_and_later_orders`, `replacement_that_a_removal_without_a_balance_has_passed_still_ends_its_order`,
and `checks/reproductions/dropped-replacement-leaves-order-open`.

**Cost.** The replacement [follows the cancel that funds it](bug-unpaid-replacement-executes-late.md). Each time, the signer's later transactions wait one block, also cancels that can pay.

**Later.** Client sessions replaced this fix, so the bug is [open again for a new order ID](bug-dropped-renaming-leaves-order-open.md).
