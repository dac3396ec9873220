# The fee hold reordered a signer's payments

**Found** by a model tester of the clients: transfers through a follower executed as 3, 4, 0, 1, 2 while their funding was in flight.

**Cause.** Each call had its own hold, so later calls passed it.

**Fix.** A connection records its open calls by signer. A later transaction waits behind a held one, and held ones are retried in order. One that has
already been overtaken is refused. Submitting one call per signer at a time lost, because it limits every signer to one call per round trip.

A follower with several upstreams had a second path: the next upstream accepted a transaction after the first had accepted later ones. It now asks the
others about a refusal for the fee only at the end of the hold, and the signer's later transactions wait meanwhile. One such round serves all open
calls of the signer. [Predecessors](bug-fee-hold-reorders-behind-follower.md) cover an upstream that is itself a follower.

**Test.** The unit test in `signer_order.rs`, and `a_later_transaction_of_the_signer_waits_behind_a_held_one` in
`crates/rpc/tests/end_to_end/fee_hold.rs`.

**Cost.** A few map operations per transaction. A cancel behind an unpayable transaction waits for the next block.
