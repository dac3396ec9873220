# Order ends share the list of fills

**Problem.** When the dead man's switch removed an order, neither the account's stream nor its history showed it. A cancel-all stated only a count.

| Option | Why not |
|---|---|
| History entries | An entry is a transaction, and a deadline or a closing has none |
| A third linked list | Released clients reject heads above 24 bytes. An entry of its own is one more permanent record and write per trader |
| Only the ends that no receipt shows | Cheaper, but each client would merge three sources and resolve aliases itself |
| A fourth list in a market's events | Released clients could follow no book |

**Chosen.** One topic per market has all ends. Their owners join the market's traders, so the existing links prove that a stream or page omits none, and the search for an account's
heights and the paging are reused. A released client gets an update without fills, which it accepted on a local network. A reader receives the ends of all owners in that market and block.
The bound on the output rose from 240 to 320 bytes per unit of work, with the fees of a fill. [The cost](order-index.md#cost) was measured only together with other changes.

## Fill-or-kill

A savepoint cannot nest in an all-or-nothing batch, and undone matches are expensive. So the order first reads the queue, without own and expiring orders, as far as its steps would reach.
The totals of the levels would be cheaper, but include those orders. A failed read counts as skips. As matches, orders that take no liquidity could stop a sweep.

## Batch limit

221 items are a cancel-all and ten quotes in each of 20 markets, and a deadline. By their sizes, 221 replacements with both prefixes fit 8 KiB, and 222 do not. The load generator keeps batches of 100, so its workload is unchanged.
