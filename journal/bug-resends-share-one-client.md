# A follower resent all transactions as one client

**Found by** a model's reading of the fix for [resends that lost their order](fair-queue.md#resends-lost-their-order), of which it is the cost.

**Symptom.** After a failover, the resends of all clients had one client's turn and post-dated space at the upstream, so one flood could get all of them refused.

**Fix.** Order matters only within a signer. Its transactions are resent under the client that submitted its first one, for as long as any is unconfirmed.

**Test.** `resends_of_several_clients_keep_their_shares`. Its expected-failure version had one signer, for which `transactions_of_several_clients_are_resent_in_order_as_those_of_one` requires one client. It now has three.

**Cost.** One table entry per signer with an unconfirmed transaction. A client that replays another's transaction first puts that signer's resends into its own share, where all resends were before.
