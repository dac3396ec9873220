# A lagging validator held the credit of committed transactions

**Found by:** `refusals_end_two_seconds_after_a_fivefold_overload`, with other seeds than its own (`fair-queue.md`, "After an overload").

**Symptom:** A validator that executed up to 3 s late refused submissions more than 2 s after an overload had ended.

**Cause:** Credit returned only at the local commit, although the chain had decided those blocks.

**Fix:** A decided block that waits for an earlier one returns its credit at once. Over seeds 0 to 19 of `predict`, the late refusals fell from 728 in four seeds to 62 in three.

**Test:** `decided_block_returns_its_credit_before_its_commit`.

**Cost:** A lagging validator admits at the chain's pace, so it verifies more submissions while it catches up. The mean goodput of those seeds fell from 9,000 to 8,700 tx/s, which is within their spread.

**What failed:** Also subtracting those blocks from the window's count changed no run.

**Open:** The rest probably comes from a slow validator's own window, which follows its own speed, and keeps it saturated while the chain's backlog drains: `refusals_end_two_seconds_after_each_seed_of_a_fivefold_overload`.
