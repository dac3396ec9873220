# Post-dated transactions, and the order of one signer

## Problem

Each account had one FIFO queue, so a transaction that was not yet valid held back the account's cancels. Post-dated
transactions also shared the pool's capacity: 82,000 large ones gave all users `MempoolFull` for 105 s, with empty blocks.
And a cancel voids the earlier orders that it overtakes, so arrival is the wrong order for one signer.

## Options

The rejected ones were only reasoned.

| Question | Rejected | Chosen |
|---|---|---|
| At maturity | Move them into the account queues: a million would then take turns with all users, and look like an overload | They stay in one set, sorted by `valid_from`, which fills the rest of a block. 16 go first, so that a few never starve |
| Sorted queues | A tree per account allocates for each transaction. An unbounded search of a list is quadratic for a shuffled queue of 130,000 | The list is searched from its end or from the last late arrival, for 16 steps per arrival. Reversed and interleaved runs stay exact. A shuffled queue is exact only inside each block |
| A first transaction that is too young or too large | Skip it: the signer's cancel would then void it | The signer waits, and keeps its turn |

## One probing table

The pool and the state now share `jonquil_types::probing`. For 6.2 million lookups, insertions and removals, the state's own
table took 600 million instructions and the shared one takes 587 million (cachegrind). It took 633 million with the pool's
iterator chain for lookups and its branching distance for removals.
