# The ninth sender of a transaction displaced the first

**Found** by a model tester of the RPC server: one of nine connections got no confirmation and no error.

**Cause.** A transaction had at most eight subscribers, and the oldest was dropped silently.

**Fix.** Each subscriber counts toward the limit of the tracker instead, whose eviction closes the connection.

**Test.** `every_connection_that_sent_a_transaction_gets_its_confirmation` in `crates/rpc/tests/end_to_end/dispatch.rs`.

**Cost.** Each further sender of a transaction takes an entry of the tracker.
