# A fee audit on a lagging node dropped payable transactions

**Found by** a model's reading of the mempool, and reproduced in a unit test.

**Symptom.** A validator that lacked the block with a payment for over 1 s removed the recipient's gossiped transactions. It could then propose that signer's later ones first,
and had no copy if the origin failed.

**Cause.** The audit took the age of a transaction as proof that its own state was as new as the origin's.

**Fix.** The pool notes when it learns of each certified height. Gossip is removed only by a state whose height it learned of at least 1 s after the arrival, while it knew of no
higher one. Until then the transaction stays suspended. No wall clock is involved. Own transactions are removed as before, because the audited state is never older than the one that admitted them.

**Tests.** `audit_of_a_lagging_state_removes_no_gossip` and `audit_removes_unpayable_gossip_once_the_state_is_one_second_newer`.

**Cost.** Unpayable gossip stays for up to one more block interval, and for as long as the node lags or the chain stalls. It counts toward its origin's share.

**Later.** In a [client session](client-sessions-chain.md), this case reorders nothing.

## Blocks that arrive late and one by one

**Symptom.** A node that got an origin's gossip 1 s before certificates that the origin had, and then got those one by one, still dropped the transactions. So did the check of its own draft.

**Wrong guess.** That only the origin's height in each batch could exclude it. That needs a new wire version, and lets an origin keep unpayable gossip for ever by claiming a height.

**Fix.** The state's block must also have a time after the arrival, by this node's wall clock. The origin cannot have had such a block. A wrong removal now takes a lag of 1 s and a clock error of as much.

**Test.** `audit_keeps_gossip_that_is_a_second_ahead_of_the_certificates`. Its expected-failure version gave the late blocks the time of their arrival, and so had the input of
`audit_removes_unpayable_gossip_once_the_state_is_one_second_newer` with the opposite result. They now have times before the gossip, as blocks that the origin had must. It fails without the fix.

**Cost.** A node whose clock is fast keeps unpayable gossip, suspended, for that much longer.
