# A small mempool reordered a signer

**Found by** a model tester of the clients, with `max_transaction_count = 2000` on one validator.

**Symptom.** All payments of one signer were confirmed, but later ones executed before earlier ones.

**Cause.** A receiver dropped the gossip that exceeded a quota. After the next commit it kept the signer's later transactions, and proposed them.

**Fix.** An origin that has its share of the pool is paused, as it is at its share of the admission window. Its gossip waits unverified and in order, and still serves reconstruction.
The share of a signer is checked only by the origin.

**Test.** `gossip_beyond_the_capacity_of_the_pool_waits_in_order`.

**Cost.** The pool can exceed its capacity by one gossip batch.

**Not covered.** Post-dated gossip is still dropped at its own capacity.

**Later.** In a [client session](client-sessions-chain.md), this case reorders nothing.
