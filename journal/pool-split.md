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

## Measurements

Six cores of a busy Zen 5 host, shared by the validators and the driver; 300,000 accounts, a fee, presigned load, runs of 8 to 10 s, alternating. The same signature code took 4.5 to 5.7 µs
in different runs, so differences below 15% mean little. Two validators at 60,000 tx/s with `--submit-to 0`, three runs, µs per transaction:

| Thread | Gossiped, 8ed013ae | Now | Submitted, 8ed013ae | Now |
|---|---|---|---|---|
| `engine` | 1.79-1.94 | 0.74-0.78 | 4.12-4.62 | 0.68-0.79 |
| `pool` | | 1.44-1.70 | | 3.85-4.31 |
| `fees` | 0.20-0.23 | 0.73-0.82 | 1.01-1.13 | 1.57-1.62 |
| Process | 13.1-14.8 | 14.6-16.4 | 20.8-23.3 | 21.8-24.5 |

**The split frees the votes, and raises no ceiling by much:** the busiest thread has 6 to 20% less work, and the process about 1 µs more.

| Change | By itself |
|---|---|
| The pool thread and the store | About 0.3 µs more in all. At 20,000 tx/s the latency is the same: 281-283 / 420-422 ms against 283-287 / 418-422 with four validators, and 191-193 / 258-270 against 190-193 / 256-268 with two on two cores |
| Fee precheck | From the block time to the announcement of 12,000 transactions: p50 5.0-7.5 ms, from 7.5-14.8. It costs 0.3 to 0.6 µs while a validator is an upcoming proposer, which in a set of four is always |
| Its first version | It kept a set of IDs and cloned each transaction: 6.8-7.4 ms, from 8.0-11.9. It also ran at 20,000 tx/s, for 1.5% of the CPU time and no gain. Now it needs 2,048 arrivals within two commits |
| Replay set | A commit of 20,000 nonces into 60 million, two runs: p50 6.2 and 14.7 ms from 8.9 and 16.2; p99 15 and 26 from 34 and 63. Up to 20 million the noise exceeds the difference. The median still grows with the size, probably through TLB misses and page faults (`benches/replay_set.rs`) |
| Signature jobs | 3.36 µs per signature in jobs of 768, 2.95 at 2,048 and 3.13 at 4,096, in one run. The guess that the largest size matters was wrong: the gain is in the smallest, which now follows the rate. It applies above 130,000 tx/s, which this host could not run |
| Queues and threads by cores | Not measured: they bind only above this host's rate |
| `NodeBehind` after 300 ms | In `predict`'s fivefold overload, seeds 0 to 5: goodput 9,090-10,340 tx/s, from 8,000-10,250 before the split. No seed of 20 refuses 2 s after the surge any more |

The highest rate did not rise. One validator on four cores with 200,000 tx/s offered is short of CPU time, and in five runs confirmed 117,000-147,000 tx/s, against 131,000-162,000 for 8ed013ae.
Relative to the signature threads of the same run, it used 3% more CPU time; the rest of that difference may be noise, and needs a quiet host.

The precheck sums debits without regard to order, so it is more cautious than the check of a draft. One payer in doubt sends the whole draft to that check. Makers with little spare capital probably gain nothing from it.

**Tests that timing decides.** Removing one byte from the announcement made seed 0 of the fivefold overload refuse a cancel within the fair share, which 12 seeds of 8ed013ae did not. With the lag rule the test passes.
The path of that refusal was not traced, so the reserve for removals may still be too small at the onset.

## Next step

Samples of the `pool` thread of a receiver at 100,000 tx/s, 1.7 µs in all. No function exceeds 5%, and nearly all wait for memory.

| Work | µs, about |
|---|---|
| The store: three changes per transaction | 0.25 |
| The nonce and session index | 0.35 |
| The rest: entries, the pool's own ID index, withdrawal, removal, audits, and half of the selections | 1.1 |
| On `engine`: lookups of short IDs | 0.1 |

**So keep the flat index and the announcement of short IDs, and remove the pool from receivers.** Runs of batches in the announcement could save at most 0.35 µs, and need exceptions, partial pulls and a second repair path.
The other 1.45 µs serve only a proposer, which among 100 validators needs 1% of the transactions.

1. **The verifier threads fill the store.** Shard it by prefix, with one lock per shard and job. Evict by batch, once all of it has committed or expired, so that a commit removes nothing singly. `TransactionStore`'s readers do not change.
2. **A receiver keeps verified batches per origin, and no entry.** `BlockBuilder` turns them into entries only from `ChainView::is_upcoming_proposer` on, after a filter by the replay set and the undecided records. Post-dated gossip gets an entry at once.
   Selection, its fairness and its priority classes then stay as they are. Four validators are always upcoming, so they gain only if that starts at the parent's proposer's turn.
3. **Three readers need the pool on every node, and must change with it.** Credit reads `get_selectable_count`: use the batches' counts. Admission finds another origin's predecessor: let the client resend it. Complaints read arrival times: take them from the store's batch.
4. **Admission costs 2.4 µs more per submitted transaction,** spread over the fair queue, holdings, reservations and the gap check. Run one `Admission` with its own pool of local transactions per shard of payers, each emitting finished batches.
   It already takes the pool as a parameter and returns its gossip as a list. The shards share only the credit, which needs one message per job.

For sections, `BlockRequest` with no ancestors and no fee job is a section's builder. The derivation is `ReplayValidator::check_descendant` with a filter in place of the early return, and needs no fee check of the parent.

**Block limits** are not yet parameters. The cost limit binds at 38,000 typical transactions, and the count and the bytes only at 65,000. A parameter for the cost and the work alone gives blocks 1.7 times as large,
with no change to frames or to the RPC index. The engine must read it from the change proofs, because `FeeChanged` arrives too late for a rule of validity.

**`predict`** charges the ingress to the engine thread, and the whole fee check to the draft. It still serves as the only deterministic test of overload, so keep it until the simulator has such a test, and do not use it for capacity.
