# Complete account history

## Problem

Each entry of an account's history or stream was proven, but nothing proved that none was missing. One faulty node could hide a
payment from a shop, or a fill from a market maker, and the manual only warned of it. That is a wrong result under default settings.

## Options

| Option | Why not, or why |
|---|---|
| A tree of the accounts of each block | It was the first plan. But absence then needs a proof for every height: an idle stream would get a 9 KB header six times a second instead of once in 2 s, and a history would cost as much as the chain is long. Not built |
| Asking two nodes | A third of the validators may lie, so it takes 34 to be sure. Not built |
| A counter per account | A stream that starts at an old height cannot learn the count at that height, because only the latest state is provable. Not built |
| Links, with the head in a state entry of its own | It adds a written leaf per account and block, and the roots are half of the execution time. Not built |
| **Links, with the head in the balance of asset 0** | Fees, fills, bids and most transfers write that entry anyway |

A link alone reveals a missing last entry of a block only when the next entry arrives. A client that has stored its next height by
then would never look back, so a link also says whether it is the last of its block.

History now follows the links, and so needs no index and works on every node. The index remains for replays, which run forward.
A truncated history used to end normally with a node's claim of its earliest height. It is now an error, on which the client fails over.

## Cost

CPU time in ms of `execution_speed --transaction-count 8000`, for execution, roots and apply. The binaries of a row shared one core of a
loaded machine; three runs. All variants with links gave the same state root.

| No links | Linked after the block, through a map of accounts | Linked after each transaction | The same, without calls to `memcpy` |
|---|---|---|---|
| 35.2, 39.1, 39.4 | 46.7, 48.6, 48.9 | 43.3, 44.4, 46.1 | |
| 34.8, 35.3, 37.9 | | 42.4, 44.4, 44.8 | 42.2, 43.3, 44.1 |

The guess was that a map would win, since it touches a busy account's balance once. It lost: the map and the balances were out of the
processor's cache by the end of the block. Hand-written integer coding gained nothing beyond the noise, and was removed. An account's
first entry also lengthens its record, which moves the rest of its page; reserving those bytes at genesis was not tried.

On an idle 32-core machine, alternating with the commit before the links; other changes of that time are included.

| | Without | With |
|---|---|---|
| A block of 8,000, ms | 22.3, 21.6, 23.3 | 26.5, 27.0, 27.3 |
| A block with a sweep of 50,000, ms | 171, 155, 156 | 204, 190, 174 |
| 16 validators at 20,000 tx/s: confirm p99, ms | 516, 518, 547 | 519, 511, 554 |
| Cores per validator | 0.91, 0.89, 0.94 | 0.92, 0.92, 0.97 |
| Peak RSS, MB | 568, 565, 559 | 630, 636, 652 |

So execution costs a fifth more, which the votes hide at 20,000 tx/s. It will lower the highest rate, which was not measured again.
In `scenario overload`, with 16 validators on 26 saturated cores, three alternating pairs confirmed 86, 84 and 85% before, and 81, 83 and 77% after.
One run of each build exceeded the limit on the commit gap.
