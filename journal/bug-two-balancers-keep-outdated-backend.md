# With two endpoints, a TypeScript client stayed at a lagging backend

**Found by:** A model tester of the clients, as a regression of [an earlier fix](bug-fast-clock-suspends-typescript-endpoints.md).

**Symptom:** Both connections of a new client reached the same lagging follower behind HAProxy. All 40 reads in 20 s were 8 s old, although four backends were current.

**Cause:** With several endpoints, only verified block times suspend one, and only a suspension replaced a connection. The client never saw a block that could prove the lag.

**Fix:** If only the local clock calls an endpoint's latest block outdated, the client asks again on a trial connection, and keeps that if it proves the lag. The interval between trials doubles from 1 s to 64 s.
No read of the script is outdated now, in all three variants. The Rust client already makes such trials, which `reads_leave_the_outdated_backend_of_two_balancers` now tests.

**What failed:** Closing the trial connection after its proof. The repeated read then used the old connection, which is not replaced in its first second.

**Rejected,** by reasoning: replacing the connection by the local clock alone. That ends its subscriptions, so a fast clock would again move a session away from a healthy node.

**Cost:** A client with a fast clock opens one more connection per endpoint every 64 s, and the read that starts it waits for it.

**Tests:** `typescript/test/unit/lagging-backends.test.js`; the script `two-balancers-keep-typescript-at-outdated-backend`.
