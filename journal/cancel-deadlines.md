# Cancel deadlines

## Problem

Killing `examples/market_maker.py` left its quotes in the book. The promise to build is "no order fills after its deadline", for an account
with up to 250,000 orders, while a block cancels about 16,000.

## Options

| Question | Option | Result |
|---|---|---|
| Deadline | A timeout from the block that executes it | Needs no client clock. But a renewal is valid for 25 s, so a delayed one extends the life of a dead bot's quotes |
| | **An absolute block time** | The signer knows the bound when it signs |
| Removal | Only when a taker reaches an order | Books and holds stay wrong without a bound |
| | All in the block of the deadline | Unbounded work |
| | **A queue by deadline, drained within the block's work limits, and a check in matching while it has a backlog** | The check is one test of a flag in nearly every block |
| Orders in flight at the deadline | Let them rest | After a stall, the last orders of a dead bot would rest without any deadline |
| | Refuse all orders until the next schedule-cancel | Exact, but a forgotten deadline locks the account |
| | Refuse if `valid_from` is before the deadline | The library backdates `valid_from` by 5 s, so the account is locked for 5 s |
| | **Refuse if `valid_from` + 5 s is before the deadline** | Exact for the library. A client that backdates less is covered for less |
| Reordered renewals | Last executed wins | A delayed clear disarms a later deadline |
| | **One record in the cancel log** | No new state. Records with equal targets merge in the head page |

The rule for orders in flight would cost each order a lookup. One entry holds the greatest deadline that has passed, and only an order signed
before that looks up its account.

A renewal during an unfinished removal fails. Otherwise it would revive orders that were promised never to fill.

`reduce` names the quantity that may remain, not the amount to take off. Reductions then commute, and a repeated one is harmless.

## What failed

The reference model found an ambiguity in account histories. Rules version 1 cannot decode the new operations, and puts such a transaction in the history
of its signer. A reader decodes it today, finds a delegation, and does not know the block's rules. With the receipt `insufficient_fee`, it gave
the signer's link to the named account. Both versions now attribute that case to the signer.
