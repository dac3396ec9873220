# RPC clients took the file descriptors of the storage

**Found** by a model tester of the RPC server: a validator with an open-file limit of 512 exited.

**Cause.** The 256 sockets that wait for their HTTP 429, and the 64 of the monitoring port, did not shrink with the limit.

**Fix.** Each gets at most an eighth of the reserved descriptors.

**Test.** `refused_connections_leave_descriptors_for_the_storage` in `crates/cli/tests/followers/descriptors.rs`.

**Cost.** Under a low limit, more refused clients are closed without a response.
