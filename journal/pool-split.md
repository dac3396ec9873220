# The pool, split from the engine

**Problem.** One thread handled every vote and every transaction. `Mempool` held a consensus rule, served reconstruction, admitted and selected, and voting borrowed it mutably.
A profile put that thread at 1.4 µs per gossiped and 3.7 per submitted transaction, so it saturates between 270,000 and 700,000 tx/s, and votes wait behind it long before that.

## Design

| Component | Contract | Thread |
|---|---|---|
| `ReplayValidator` | Block and undecided ancestors in, verdict out | `engine` |
| `TransactionStore` | Short ID to transaction, with whether it is verified. A hint; any thread reads it | Written by `pool` |
| `Admission` | Calls in; signature jobs, fee jobs, answers and gossip out | `pool` |
| `BlockBuilder` | Branch and due time in, block out. The fee check is a filter behind it | `pool` |

The engine and the `IngressWorker` exchange only commands and reports. The simulator runs both in one `Engine`, and in a third of its seeds delays every event of the ingress by up to 24 ms.

Options for the replay set, which both sides need:

| Option | Verdict |
|---|---|
| A copy on each side | Simplest, but doubles up to 2.2 GB |
| The engine writes, the pool reads | The pool would refuse a nonce at a height above the one in its answer, and RPC would not look for the confirmation there. A lock per event would make commits wait for a selection |
| The pool writes; the validator keeps unapplied commits as extra ancestors | Kept. No verdict depends on the pool's progress, and the engine's commit touches no transaction |

The store has its own index, fed by a log of changes that is applied under the lock in steps of 256. Sharing the pool's index would have saved about 0.3 µs, but the lock would have been held during each insertion.
