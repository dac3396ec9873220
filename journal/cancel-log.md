# Voiding the orders that a cancel overtakes

A cancel and its order were both confirmed, and the order rested: in 1,038 of 3,492 pairs under overload, and in 10 of 10 cancel-alls
with a frozen node. The chain must remember each cancel for 120 s. At 100,000 tx/s of the built-in workload that is about 5 million
cancels, and 24 million at 2,000 requotes of 100 items a second. The rejected options were reasoned about, not built, and their sizes are estimates.

| Option | Verdict |
|---|---|
| Use the nonce | Nonces are random, and a cancel does not name that of its order |
| Record only a cancel that finds nothing | Unsound when an ID is reused. Sign place, cancel, place, cancel, and execute them as 1, 4, 2, 3: the fourth finds the first order, so the third rests |
| One `valid_from` floor for each signer | A cancel of one order would void all of the signer's delayed orders |
| One state entry for each cancel | Exact, but an insertion, a deletion and over 100 bytes each: 2.4 GB for the requotes |
| **A log for each signer, in pages of 12** | Exact, at about 24 bytes each. A signer that reuses up to 12 IDs has one page |

The log works because reads are rare. An order compares its `valid_from` with one number in the head page, and reads further only if a
cancel has overtaken it. Full pages share one queue, which makes expiry a pop and bounds them to about 150 MB. A link carries the newest
`valid_from` behind it, so an order that needs an evicted page knows that, and fails instead of resting. There is at most one head
page for each account and trade key, so the log needs no room under `max_state_entries`.

## Decisions on meaning

- Voiding depends on the payload, not on the result. Otherwise an `all_or_nothing` batch of cancels, which aborts exactly when it has
  overtaken its orders, would void nothing.
- A voided replacement cancels its old order. With two replacements that keep one ID, the late one would then cancel the newer quote. So the queue
  entry, which no client decodes, now holds the order's `valid_from` and grant ID.
- A late cancel still removes a later order that rests. Sparing it would let a confirmed cancel-all from a machine with a slow clock leave orders open.
- Released clients decode no new reason. A place could never fail with `order_not_found`, and a replacement could never succeed with
  neither a fill nor a resting quantity, so those two receipts are unambiguous. `truncated` was rejected because it invites a resend.

[block-cost.md](block-cost.md) has the cost in time.
