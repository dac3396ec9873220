# A fee audit on a lagging node dropped payable transactions

**Found by** a model's reading of the mempool, and reproduced in a unit test.

**Symptom.** A validator that lacked the block with a payment for over 1 s removed the recipient's gossiped transactions. It could then propose that signer's later ones first,
and had no copy if the origin failed.

**Cause.** The audit took the age of a transaction as proof that its own state was as new as the origin's.

**Fix.** The pool notes when it learns of each certified height. Gossip is removed only by a state whose height it learned of at least 1 s after the arrival, while it knew of no
higher one. Until then the transaction stays suspended. No wall clock is involved. Own transactions are removed as before, because the audited state is never older than the one that admitted them.

**Tests.** `audit_of_a_lagging_state_removes_no_gossip` and `audit_removes_unpayable_gossip_once_the_state_is_one_second_newer`.

**Cost.** Unpayable gossip stays for up to one more block interval, and for as long as the node lags or the chain stalls. It counts toward its origin's share.

**Not covered.** A node that gets an origin's gossip 1 s before certificates that the origin had, and then gets those one by one. Only the origin's height in each batch would exclude that.

**Later.** In a [client session](client-sessions-chain.md), this case reorders nothing.
