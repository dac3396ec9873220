# A deposit is held in its payer's balance

**Problem.** A new account cost one fee and was permanent, so one user could fill the state for good.

## Where the deposit is

| Option | Result |
|---|---|
| Debit it into the entry or a pool | Each refund changes the payer's total, and needs a history entry. A fill, a deadline or another account's transfer causes refunds, and a receipt has only two links. Every supply check changes too |
| A third amount in the balance | Released clients reject a longer balance of asset 0 when they read a history |
| **Free to held** | Totals and the supply keep their definition, and a refund needs no entry. `held` no longer means only orders, and has the permanent deposits for ever |

The amount is recorded where released clients do not look: after an order's queue entry, after a balance of another asset, or in an entry of its own for trade keys and deadlines.
The parameter has the key `0 ‖ 1`, because they demand exactly six range proofs and read only the first entry under prefix 0.

## The balance that a fill creates

A maker cannot be asked for a deposit at its fill. The first design let the order carry one spare deposit. It fails after a partial fill: the owner empties the balance, it is
deleted, and the next fill has no spare. Deleting balances only for accounts without orders would strand deposits. So a bid opens the balance when it is placed, and
the balance counts its bids. Deletion waits for the end of the transaction; otherwise a replacement would refund another payer and need a new deposit.
Balances without a deposit are never deleted and count nothing, so existing chains write nothing more.

A bid that was placed while the deposit was 0 is not counted. Its balance can be deleted and refunded, and its fill then creates one without a deposit: at most one per such bid.

An order takes 8 deposits, its worst case with a level, a count and four aliases. Cancel pages take none: they expire, and do not count toward the limit.

## A deposit alone is not enough

Honest growth, or a rich user, still reaches the limit with accounts that never leave. New accounts therefore stop at 87.5%, and orders keep the rest.
A user who pays for orders or other balances can still fill that.

## Defaults

100 fees: at a fee of 0.0001 USDC, an order holds 0.08 USDC and 30 million entries 300,000 USDC. `testnet` defaults to 0, because equal options must give equal files on every machine and
release, and over 40 scripts fund exact amounts on it.

## Fee check

A deposit can take the balance that a later fee needs, so the bounds include each item's worst case. Ancestors are summed without the state, as a count of entries.

## Cost

`execution_speed --account-count 100000 --transaction-count 3200 --fee 1 --depth 2`, four alternating runs on a shared machine with a load average of about 70:

| Build | CPU ms per block | Fee check, ms |
|---|---|---|
| Before | 17.0, 17.7, 18.6, 16.2 | 2.12, 2.18, 2.18, 2.05 |
| With charges | 16.1, 18.3, 18.2, 18.8 | 2.06, 2.10, 2.24, 2.24 |
| With charges and `--deposit 100` | 16.7, 14.6, 17.4, 17.9 | 2.29, 2.07, 2.20, 2.30 |

The noise, about 10%, exceeds both changes.
