# Account streams ended in a catch-up or an overload

**Found** by a model tester of the RPC server: idle streams got `NodeBehind` or `RateLimited`.

**Cause.** Their idle proofs took the path of a client's read, with its shedding and its check for an old state. A full disk queue also ended a
replay.

**Fix.** A running stream reads the state directly. Replays, which run one at a time, bypass the limit of the disk queue.

**Test.** `an_idle_account_stream_continues_while_its_node_catches_up` in `crates/rpc/tests/end_to_end/dispatch.rs`.

**Cost.** The reads of running streams are not shed in an overload.
