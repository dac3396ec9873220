# Blocks from before rules version 5 state no fees

**Found by:** A model's review of [charges.md](charges.md). **Open:** no fix exists for a page of history.

**Symptom:** On an upgraded chain, a history that reaches below rules version 5 has no fees there, and does not add up to the balance. The entries say so: their fee is absent, not 0.

| Attempt | Why it fails |
|---|---|
| Write the charges when such a block is replayed | They are part of the events root, which a quorum has certified. Every replay would stop at a state mismatch |
| Derive the fee from the parameters and the receipt | A removal pays all or nothing, depending on the free balance. `equal_receipts_and_events_from_before_rules_version_5_can_have_different_fees` has two blocks that differ only in that fee |
| Prove the balance before and after the block | Nodes keep only the latest state, and a block can have several transactions of the account |
| Let the node state the fee without a proof | It would be the only unverified field of a history |

A client could rebuild the free balance by replaying the account's whole history and every fill from the genesis. That is an execution, and no read of a range.

**Test:** `block_from_before_rules_version_5_states_its_fees` is an expected failure.
