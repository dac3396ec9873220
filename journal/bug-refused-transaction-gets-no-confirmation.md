# A refused transaction got no confirmation on its connection

**Found by** a model tester of the clients. It needs no fault.

**Symptom.** The manual promises a confirmation for each transaction that is sent on a subscribed connection. 955 that the node had refused committed through another node,
without a notification.

**Cause.** The tracker forgot a transaction when its last call ended without an acceptance. A transaction above the client's rate limit was not even decoded.

| Option | Result |
|---|---|
| Promise confirmations only for accepted transactions | A weaker promise. A refusal proves nothing, so this is the case in which a client most needs the notification |
| Leave the entry in the tracker | Most refusals precede the signature check, so forged bytes would evict accepted transactions and disconnect their subscribers. The sweep of each second would also visit all that an overload refuses |
| A set per connection | Each block would probe every connection for every transaction |
| **A separate table in each shard of the tracker** | Chosen. The others were only reasoned about |

**Fix.** When the last call ends unaccepted, the subscribers move under the same lock into a table keyed by 64 bits of the ID. A record has 40 bytes. A collision can only add a true confirmation of
another transaction, because a commit leaves the record until it expires. One of the 32 shards is swept each second. At 2,097,152 records, the largest connection of the largest client is closed
with status 1013, which the manual already gives as the signal that a confirmation may be missed.

**Cost.** One more lookup per committed transaction, in a table that is empty unless the node has refused something lately. A subscribed connection's transactions above its rate limit are now
decoded and hashed. Neither was timed.

**Limit.** A call that is refused whole, for its size or the request rate, is not decoded and registers nothing.

**Tests.** `a_refused_transaction_that_commits_is_confirmed_on_its_connection`, `a_rate_limited_transaction_that_commits_is_confirmed_once_on_its_connection` and
`an_eviction_closes_only_the_largest_connection_of_the_largest_client`.
