# One client got the calls of all others refused

**Found by:** A model, in [a reading of the limits](shared-limits.md); a model developer showed each case in a test.

**Symptom:** After 1,024 reads of one client with a high `minHeight`, another's read of the next height got `NodeBehind` at once. It got `RateLimited` after 256 slow disk reads,
after 4,096 transactions in a fee hold, and after 200 ms of reads with `all`.

**Cause:** These limits counted all clients together.

**Fix:** Each has a reserve of its own size, of which a client gets 1/32. A client's disk reads also compete with those of others only four at a time. A cap within the old limit would have refused
calls of a single load generator or proxy that are answered today.

**Test:** `crates/rpc/tests/end_to_end/client_shares.rs`, and `unbounded_reads_of_one_client_leave_a_share_to_another` in `crates/rpc/src/overload.rs`.

**Cost:** The four bounds are doubled, but reads with `all` still get a twentieth of the time. 32 addresses can use up a reserve, and the users behind one proxy have one share. One read with `all`
that takes over 200 ms exceeds the reserve.
