# A transaction names its sponsor

**Problem.** A user who had deposited only BTC could not sell it, because the fee and the deposits need asset 0.

| Option | Result |
|---|---|
| The sponsor also signs | Another signature check, and the sponsor is online for every order |
| The state names an account's sponsor | No client changes. But the fee check sums undecided blocks without the state, and would miss what they take from the sponsor: free transactions |
| **A payload prefix, checked against an allowance** | As for trade keys, the payload bounds whose balance it can spend |

**Fallback.** If the allowance or the sponsor's balance lacks the fee, the transaction executes without a sponsor. A failure would have cost the account the same fee, and let a sponsor stop its cancels.

**Accounting.** With one remaining amount, placing and cancelling would use up 800 fees each time. If refunds restored it, the deposits of an earlier grant could be spent as fees beyond
a lower limit. So fees and outstanding deposits are counted apart.

**No free transactions.** The proposer's bounds and the pool reserve each fee of both the allowance and the sponsor's balance. With the balance alone, one user could reserve all of it.
With the allowance alone, many allowances would admit a multiple of the balance. The two random tests of the proposer's check have 4,000 more seeds each, with sponsors.

**History.** The sponsor's balance must add up, so the receipt has a third link, and the charges are the sponsor's. Only sponsored receipts have it, and released clients cannot decode those.
A grant is not in the history of its beneficiary: anyone could otherwise break a released client's history with it.

## What a tester found in the first version

| Find | Fix |
|---|---|
| After a revocation and a grant of 1,000, refunds of old orders paid for new accounts: 30,150 were spent | Deposits that no entry of the account can refund count as fees. An old refund can still fund a new order, which holds no more than the old one did |
| 221 sponsored asks were cancelled in 221 free transactions, because their refunds went to the sponsor | Only a cancel-all of everything removes them unpaid. Charging the sponsor needs a history link, and the payload names none |
| A sponsor with an allowance of one fee waived the step fees of a cancel-all | A sponsored cancel-all takes only paid steps |
| Refunds for balances that the sponsor's own transfers had created offset sponsored deposits: 3,200 under a limit of 1,000 | A balance records whether an allowance paid for it |
| With two fees of allowance left, 8 of 10 concurrent payments of a funded account are refused | The pool selected the payer from committed state alone. It now reserves the account's balance once pending fees have reserved the sponsor's funds, as execution does; all 10 confirm |
| A shop that sponsors a customer has that customer's failed payment in its history | A transfer or mint to the sponsor is not sponsored |

After the fixes, the scripts measured 603 spent and 800 held under the limit of 1,000, no free transaction, and no failed payment in the shop's history.
The tester's two other finds, a repriced pending order and a misprinted old price, are in [display units](display-units.md#the-price-scale); their scripts pass too.

### A failed payment to the sponsor

| Option | Result |
|---|---|
| Tell readers to check the receipt | The first attempt. A program that credits each incoming transfer of its history would ship unpaid goods |
| No link for a failed one | The sponsor's history no longer explains its balance |
| Sponsor it only if it succeeds | The payer depends on the result, so an account without asset 0 fails for free |
| **Never sponsor it** | The payload alone decides. A shop that pays its customers' fees needs a second account |

## A cancel-all beyond the allowance

With an allowance of one fee, a funded account's cancel-all stopped after its 16 free steps of 2,210. Splitting the fee needs two payers in one record of charges. Instead the payer is selected from
the account's order count: if the sponsor's funds do not cover a step for each order, and the account has more, the account pays all. For a cancel-all of one market that count is only a bound, but it costs one read.
The fee check needs no change: whenever it finds the sponsor's funds sufficient for the fee, the account takes over only with more than those.
