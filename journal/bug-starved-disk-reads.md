# One WebSocket blocked the disk reads of all clients

**Found** by a model tester of the RPC server: a flood of pong frames delayed the `getTransaction` of another address.

**Cause.** A biased `select!` spent each poll's budget on the socket, so calls that had been handed disk permits never ran.

**Fix.** The three parts of a connection are polled in random order, and each frame counts against the budget of its poll.

**Test.** `continuous_input_does_not_starve_the_calls_of_its_connection` in `crates/rpc/tests/end_to_end/memory_limits.rs`.

**Cost.** A call may need two more polls of its task.
