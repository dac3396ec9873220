# A lagging validator held the credit of committed transactions

**Found by:** `refusals_end_two_seconds_after_a_fivefold_overload`, with other seeds than its own (`fair-queue.md`, "After an overload").

**Symptom:** A validator that executed up to 3 s late refused submissions more than 2 s after an overload had ended.

**Cause:** Credit returned only at the local commit, although the chain had decided those blocks.

**Tried and reverted:** A decided block that waited for an earlier one returned its credit at once. Over seeds 0 to 19 of `predict`, the late refusals fell from 728 in four seeds to 62 in three.
But the lagging validator then admitted more in the overload, the mean goodput fell from 9,000 to 8,700 tx/s, and `fivefold_overload_keeps_the_goodput` failed with 0.845 of the capacity.

**Also failed:** Subtracting those blocks from the window's count changed no run. Sampling the speed from blocks of 128 transactions, to shrink the first window, lowered the goodput of eight seeds by 7%.

**Status:** Open: `refusals_end_two_seconds_after_each_seed_of_a_fivefold_overload`. A slow validator's own window follows its own speed, which probably keeps it saturated while the chain's backlog drains.
The mean goodput is only 0.86 to 0.90 of the capacity, so any change of timing can take that test below its 0.85.
