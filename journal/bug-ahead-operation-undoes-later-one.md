# An operation that was signed ahead undoes a later one

**Found by:** A model tester of the clients, with one process and constant order IDs. Commit e1ff64c6 has the bug too.

**Symptom:** The clock is 12 s fast for one submission, which waits for 7 s, and is then corrected. Every outcome is a success.

| Signed with the fast clock | Confirmed after the correction | Result |
|---|---|---|
| A cancel-all | An order | The order is removed |
| A deadline in 60 s | A deadline in 9 s | The second never fires |
| A deadline | Its clearing | The deadline returns, and cancels all orders |
| A repricing | Another repricing | The order returns to the first price |

**Cause:** After a step back of over 5 s, a new session follows the clock, so that cancels stay prompt. The chain takes the higher `valid_from` for the later operation. Trailing cancels repair only cancels of the orders that were signed ahead.

**Open.** The library cannot withdraw the waiting transaction. Only a floor at or above its `valid_from` invalidates it, and no block before that time may include a transaction that raises the floor so far. From then on the proposer
chooses between it and its skip. A skipped cancel-all would also leave the earlier orders open. So a later operation must wait for it, be refused, or be repeated after it.

## Attempts

Two prototypes in TypeScript ran on four validators, once for each case. Beside the script, two programs submitted once a second for 14 s, with one reading that was 12 s fast: one renewed a deadline of 5 s, and one repriced an order.

| Library | The script's four cases | Renewals | Repricings |
|---|---|---|---|
| Unchanged | All wrong | The order stays open | The others take at most 0.07 s |
| All but cancels keep an increasing `valid_from` | All correct | **The deadline fires** | They wait for up to 6 s |
| Signing fails for what a waiting operation would undo | It ends with that error | 11 fail, and **the deadline fires** | 11 fail, so the order cannot leave its price |

Both changes break a program that renews its deadline or its prices, which today recovers by itself, and they do so for as long as the step, up to 2 minutes. They would also delay or refuse the cancels of a batch that
places orders. Neither was merged.

| Not built | Why |
|---|---|
| Repeat the later operation after the waiting one | The library [never repeats an operation](bug-reissued-cancels.md): an order that has filled meanwhile would be placed twice |
| A transaction that revokes a session from a future time on | It needs a new format and rule of validity, and would drop the waiting cancel-all with its effect on earlier orders |

**Workaround:** Slew the clock instead of stepping it. After a step, repeat the later operations once the clock has passed its earlier reading and the waiting transactions have their outcomes.

**Tests:** `cancel_all_that_is_ahead_spares_a_later_order` and `checks/known_issues/ahead-operation-undoes-later-one` are expected failures.
