# A refused transaction gets no confirmation on its connection

**Found by** a model tester of the clients. It needs no fault, and **is still open**.

**Symptom.** The manual promises a confirmation for each transaction that is sent on a subscribed connection. 955 that the node had refused committed through another node,
without a notification.

**Cause.** The tracker forgets a transaction when its last call ends without an acceptance.

**Why it stays open.** No fix was built. Most refusals precede the signature check, so a lasting registration would let anyone fill the tracker with forged bytes, and its evictions
disconnect subscribers. In an overload it would also add state for exactly the work that the node sheds. The error tells the caller to submit again, and that call registers the
transaction or returns its confirmation.

**Test.** `a_refused_transaction_that_commits_is_confirmed_on_its_connection` in `crates/rpc/tests/end_to_end/dispatch.rs` is expected to fail.

**Cost.** None, since nothing was changed.
