# Market events, batches, trade keys and work limits

Unless a figure is given, an option was rejected by reasoning and was not built.

## Market events

A client must be able to tell that a stream of one market has no gap, also at heights where nothing happened.

| Option | Verdict |
|---|---|
| Derive the events from the receipts | A proof of completeness needs the whole block, and receipts have no level changes |
| A hash chain for each market in the state | Proofs exist only for the latest state, so a replay is unverified until it ends |
| One leaf for each market | 10,000 markets would cost 20,000 hashes in an empty block |
| **One leaf for each range of markets that starts at an active one** | One leaf proves presence or absence, and idle markets cost nothing |

Level changes are read from the block's net writes after the last transaction. Matching records only the trades, a rollback
need not undo level events, and a level that is repriced 100 times in a block gives one event. Building the events took
0.7-1.0% of the samples of the execution benchmark, without their hashing.

## Batches

An all-or-nothing batch cannot be checked before its first write, because each item sees the fills of the earlier ones. So the
overlay has a savepoint, which logs old values only while it is set. The cached bound on the best price must be reset by a
rollback, since the restored orders can lie before it.

Cancel-all for one market skips the account's other orders. An index by market would add a third entry to every order, and
insertions are the most expensive writes.

## Trade keys

The trade key signs the envelope and names the account in the payload. The alternative, a second signer in the envelope, would
let the mempool charge an account that it cannot check without the state: anyone could then fill that account's queue.

Nonces stop the replay of a committed transaction, but not of one that was withheld across a revocation and a new grant. A
grant time compared with `valid_from` fails honest clients, which start their windows 5 s in the past. A grant ID in the signed
payload has neither problem.

## Work limits

A sweep costs 3-4 µs for each distinct maker ([execution-speed.md](execution-speed.md)), and the proposer cannot see its size,
because it reads no state. No speed-up bounds a block in which 20 orders sweep a million, so the rules must.

| Option | Verdict |
|---|---|
| Continue the order in later blocks | The receipt would not be final, and the market would be crossed or suspended meanwhile |
| Fail an order that would exceed the limit | Counting its matches first costs a walk of the book, which a failing order could repeat for nothing |
| **Stop matching, drop the remainder and say so in the receipt** | Constant cost at the limit; the sender can send the rest again |

With one shared limit, an aborted batch or a cancel-all that only skips could use it up in every block and lose nothing. So each
kind of work has its own, and every transaction has 16 steps outside them, which keeps small takers working behind a sweep.

The match limit was first 65,536. Four validators, each pinned to 2 cores of an otherwise idle machine, ran with emulated latency
and 170 ms blocks. A trace placed a million orders of 100,000 makers, of which 12-20% were refused at 42,000 tx/s, and then sent
20,000 transfers a second with a sweep every 2 s. The longest commit gap in ms at each sweep, in three runs:

| Sweeps of 50,000 at once | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| One | 550, 351, 259, 335 | 334, 364, 330, 337 | 355, 271, 341, 361 |
| Four, with a limit of 65,536 | 500, 400, 398, 330 | 392, 335, 369, 374 | 414, 315, 385, 326 |

The limit is therefore 51,200, so that several sweeps cost about what one does. Three runs with it, not alternated with those
above, on a host whose CPUs were contended; 28-32% of the orders were refused:

| Sweeps of 50,000 at once | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| One | 571, 446, 411, 363 | 386, 313, 359, 331 | 332, 380, 338, 375 |
| Four, with a limit of 51,200 | 455, 383, 398, 337 | 354, 337, 355, 300 | 353, 364, 335, 348 |

Several sweeps now cost what one does, but 400 ms is not held in every case. In both series the first sweeps of the first run
were the slowest, and the cause was not found.
