# A removal that could not pay had to be skipped

**Found by:** Model testers of the client libraries. A model's review traced their wrong cancels to this rule of the nodes.

**Symptom:** An account without a free balance cancelled an order that no node had. Nodes refused the cancel, so it blocked the session. If the library skipped it,
the order could still execute first and stay open. If it signed the cancel again, that could remove another order.

**Cause:** Honest nodes proposed nothing that paid no fee, except one skip before a paying successor.

**Fix:** Up to 16 consecutive skips and unpaid removals, of 4,096 bytes in all, are *dependents*: admitted, gossiped and proposed only with a paying successor.
No rule of validity changes.

- A dependent is in no queue. An audit or the check of a draft makes a removal one, and an audit returns it once it can pay.
- Only the last stage of admission knows that a removal cannot pay, and a signature job may end before its successor. Queueing each cancel together with its
  successor would have cost funded cancels their priority. So the open call keeps the refused removal, and inserts it again before the successor.
- A follower sends both to the next upstream if either was refused, because no upstream admits one alone.
- An unpaid cancel-all of sponsored orders is undone if it releases no fee. As a dependent it could have taken a block's 16,384 cancels for one fee, so rules version 6 stops it after 106 orders.

**Test:** `crates/mempool/tests/pool/dependents.rs`, the pool's random test, `paid_successor_covers_at_most_16_unpaid_removals_and_skips`, the tests named `unpaid_cancel*` in
`crates/engine`, and `an_unpaid_removal_goes_to_the_next_upstream_with_its_successor`. The simulator and the black-box checks allow exactly these unpaid transactions.

**Cost:** A prepaid removal can be the successor. On four validators and a follower without deposits, the one fee of a batch of 221 asks bought 3,757 free
transactions. With skips alone the bound was 442. By arithmetic, the dependents of one successor can take 1,696 cancels or 16,384 skip steps that nobody pays for.
A follower may count a dependent whose successor has expired as dropped by its upstream.
