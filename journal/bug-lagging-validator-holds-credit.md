# A lagging validator held the credit of committed transactions

**Found by:** `refusals_end_two_seconds_after_a_fivefold_overload`, with other seeds than its own (`fair-queue.md`, "After an overload").

**Symptom:** A validator that executed up to 3 s late refused submissions more than 2 s after an overload had ended.

**Cause:** Credit returned only at the local commit, although the chain had decided those blocks.

**Tried and reverted:** A decided block that waited for an earlier one returned its credit at once. Over seeds 0 to 19 of `predict`, the late refusals fell from 728 in four seeds to 62 in three.
But the lagging validator then admitted more in the overload, the mean goodput fell from 9,000 to 8,700 tx/s, and `fivefold_overload_keeps_the_goodput` failed with 0.845 of the capacity.

**Also failed:** Subtracting those blocks from the window's count changed no run. Sampling the speed from blocks of 128 transactions, to shrink the first window, lowered the goodput of eight seeds by 7%.

**Status:** Fixed: a validator whose commits trail the chain by 300 ms stops admitting (`pool-split.md`), and `refusals_end_two_seconds_after_each_seed_of_a_fivefold_overload` passes. The earlier guess follows. A slow validator's own window follows its own speed, which probably keeps it saturated while the chain's backlog drains.
The mean goodput is only 0.86 to 0.90 of the capacity, so any change of timing can take that test below its 0.85.

## The saturated window is not the cause

Seeds 0 to 11 now give 7,300 to 10,800 tx/s against a capacity of 10,100, and one of them has 15 late refusals. The slow seeds leave cores idle on average, so the guess was that 37% of the window is too little.
Three variants ran on seeds 0 to 5, and none was kept:

| Fraction of the window in a saturated chain | Capacity | Goodput: mean, lowest | Late refusals |
|---|---|---|---|
| 0.37, as before | 10,117 | 8,831, 7,304 | 15 |
| 0.5 | 9,767 | 8,937, 7,917 | 120 |
| 250 ms divided by the age of the last executed block, from 0.37 to 0.8 | 10,117 | 8,896, 7,304 | 0 |
| The same from 0.2 to 1 | 9,906 | 8,576, 7,004 | 0 |

The third changed nothing in the two slow seeds, so their blocks were always over 680 ms old: the chain has a backlog, and no lack of credit. Probably a host that the quorum needs spends its cores on the refusals,
which no admission rule avoids. The longest answer of the `overload` scenario was not changed either.
