# A restore left subscribers and waiting calls without an answer

**Found** by a model tester of the RPC server: an open connection got neither a confirmation nor an error, and `sendTransactionAndWait` answered
`pending` long after the commit.

**Cause.** The heights below a snapshot are never dispatched, and the gap only reset the acceptances in the tracker.

**Fix.** A gap closes, with status 1013, each connection that waits for a transaction whose window has begun. Every client already handles a closed
connection by resending; a new kind of notification would have been silent for old ones. Waiting calls wake, and repeat their lookup for up to 3 s.

**Test.** `a_restore_ends_the_confirmations_and_the_waits_that_it_may_skip` in `crates/rpc/tests/end_to_end/dispatch.rs`.

**Cost.** The other calls and streams of such a connection end too.
