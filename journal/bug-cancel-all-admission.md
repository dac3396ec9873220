# The fee check of cancel-alls stalled the chain

**Found by:** A model tester, on the unchanged programs.

**Symptom:** An account with 140,000 orders in one market sent cancel-alls of another. Payments then took seconds, also if the cancel-alls were
refused and cost nothing.

**Cause:** Each fee job searched up to 131,072 orders for the entry that a cancel-all removes, even for a funded payer, under the state lock for which
commits wait.

**Fix:** A search passes over 64 orders. Only a payer whose balance is below the fee gets more, and all such searches at one height share the limit of
one block. Execution does not use this search, so no result or step count changes. The check of a draft still executes blocks under the lock, but only
once per own proposal and within the work limits of those blocks.

**Test:** `searches_for_removals_share_one_limit_per_height_and_spare_funded_payers` in `crates/exchange/tests/funding.rs`.

**Cost:** While others use up the shared limit and [its reserve](bug-shared-search-limit-blocks-cancel-all.md), a node refuses the cancel-all of a payer without a balance if over 64 orders of other markets precede
its first order. `from_order_id`, a cancel by ID and a cancel-all of every market are not affected.

**Superseded** by the [order index](order-index.md), which deleted the shared limit and its tests.
