# A route through the regions without tuning

## Problem

The listed order of the regions decided which proposed after each other. For the six `uneven` sites that gave links of 71 to 110 ms, and `predict` committed 15 blocks a second instead of 25.

## Options

A model of the message pattern, with 100 validators and ingress in proportion to the sites. Cells are p50 / p99 in ms.

| Order | Even | 85% in tokyo |
|---|---|---|
| Listed, 80 ms, not aligned | 316 / 507 | 390 / 527 |
| Listed, 40 ms, aligned | 324 / 538 | 389 / 562 |
| Shortest path, there and back, runs of 5 | 295 / 421 | 352 / 433 |
| Shortest ring, runs of 5 | 286 / 399 | 340 / 397 |

On the reference network the ring loses instead, 422 against 380 at the p99, because it needs the link of 113 ms. So both shapes are searched.

The election must follow from the chain. A delay matrix in each block would make the search a rule of validity, and grows with the square of the regions. Instead the
block has only a candidate and a count, which moves by one as that of the complaints does. The search can change without an upgrade. A route changes only between
rotations, so each validator keeps one turn in each.

## Result

`predict --topology uneven` with 100 validators at 1,000 tx/s adopted a route 6 s into the load. The p99 of a second fell from about 505 to 470 ms, and that of the commit gap from 216 to 165.

| After that, cumulative | p50 / p99 | Blocks per second | 16 validators |
|---|---|---|---|
| Runs of 4 | 303 / 469 | 23.3 | |
| Origins predict late proposals | 297 / 469 | 23.3 | 293 / 477; 21.3 |
| Runs of 5 | 289 / 471 | 25.0 | 281 / 469; 25.1 |

The p99 stays far above the model's. The commit alone takes 284 ms at the p99, and the cause of the rest was not isolated.

Thirty validators at one site make seven groups, which turned on the combining of votes and its extra hop. It now starts above eight groups or 150 validators. That change was not measured by itself.
