# Sending and waiting in one call

**Problem.** Over HTTP a payment took `sendTransaction` and a polling loop. Whether the caller could sign again had to be derived from
several answers: `expired` came only from the node that had accepted the payment, and only until its restart, while another node
answered `unknown` or `InvalidTransaction`.

**Decision.** `sendTransactionAndWait` answers `expired` on any node, from two facts: the committed block time has passed the window, and a
lookup at that height finds nothing in a history that covers the window. A node that lacks such a block answers `HistoryPruned`.

| How a call waits | Cost | Verdict |
|---|---|---|
| A lookup after each block | Every miss is a disk read, and only 256 can queue | Rejected: a few hundred waiting calls would refuse all history reads |
| A check of the tracker after each block | 12 wake-ups per second and call | Rejected: it would need a limit on waiting calls, which one client could fill |
| A waker in the tracker's entry | Enlarges the entry of every transaction | Rejected: it is on the hot path |
| A separate table by ID | One lock per block, and one probe per transaction only while a call waits | Chosen |

These costs are computed, not measured. A call whose block is skipped by a snapshot is not woken; it ends at its window's end or its timeout.

The Rust and Python clients and `jonquil tx` already waited, and verify an expiry against the blocks, so they do not use the method.

**Check.** In one run of the `retention` scenario, with pruned and restored nodes, 940 calls gave 724 `confirmed`, 110 `expired` and
22 `HistoryPruned`. No transaction that was reported as expired is in the chain.

## Sequential calls on a WebSocket

The cap of 250 calls a second was a write timer, which [the new transport](rpc-transport.md) removed. Measured again with Python and
`getStatus` against a debug node on a busy machine: 2,957, 2,030 and 2,608 calls a second on a WebSocket, and 2,379, 1,031 and 1,803 over HTTP.
