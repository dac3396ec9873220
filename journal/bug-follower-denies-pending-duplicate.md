# A follower never answered `wasPending`

**Found** by a model tester of the clients: once confirmations took over 1 s, the library resent its whole backlog to the next follower.

**Cause.** The forwarder turned every acceptance into a new one, so the library counted each copy as a loss.

**Fix.** It passes on the answer of the upstream.

**Test.** `a_duplicate_shares_the_result_of_a_client_and_ends_a_cycle_at_once` and `a_delivery_keeps_whether_the_upstream_already_held_a_transaction` in
`crates/follower/src/forwarding/`.

**Cost.** None.
