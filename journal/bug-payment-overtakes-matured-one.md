# A payment overtook an earlier post-dated one that was already valid

**Found by** a model tester of the core.

**Symptom.** While matured transactions filled several blocks, a payer's new payment executed four blocks before its matured one, which then failed with `insufficient_balance`.

**Cause.** A signer's queue and its post-dated entries got their space separately, and were merged only inside one block. In the other direction, the
reserve of 16 matured entries could overtake a queued one.

**Fix.** Both share a `MaturedCursor`. A signer's turn goes to a matured entry that precedes its next queued one, and the reserve leaves out an entry behind a queued one.
An entry that does not fit ends its signer's selection in both.

**Tests.** `matured_and_queued_transactions_of_one_signer_keep_their_order_across_full_blocks` fails without the fix. `checks/reproductions/payment-overtakes-matured-one` passes.

**Cost.** One hash lookup per turn while the pool has a post-dated entry. A new transaction, also a cancel, waits for its signer's matured backlog.
It caused two regressions: such a backlog [took whole blocks](bug-matured-backlog-takes-whole-block.md), and what waits for it [holds credit](bug-matured-backlog-holds-admission-credit.md).

**Not changed.** A queued entry below `min_age` holds back no matured one. Clients backdate `valid_from`, so a busy signer always has such an entry.
