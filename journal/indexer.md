# The indexer

## Problem

A model tester who tried the product as an exchange would found no trades by time, candles, tickers, ended orders or past balances. One ticker took about
seven minutes of stream replay. The tester's own indexer joined four streams, repeated the settlement arithmetic, and could not resume.

The target is 20,000 tx/s with a lag under 2 s on eight cores (goal 100,000), and 200 ms for a day's candles, ticker or statement.

## Decisions

Only the versions under "Measurements" were built and compared. The other alternatives were rejected by argument.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Source | Eight concurrent `getBlock` calls, up to the height of a header stream | A stream of whole blocks. The first plan had one, but a full block already has verified receipts and all events, with failover. The price: a follower's default 500 requests/s limit a catch-up to 20 times real time |
| Settlement | Receipts, charges, fee incomes and order ends | Executing every block again needs the whole state in memory, and checkpoints that agree with the cursor |
| Blocks before rules version 5 | Replay from the genesis, with the exchange's own `compute_complete_events` | Deriving fees from receipts is wrong: an unauthorized key or a removal pays only if its free balance suffices, and the receipt is the same. A cancel-all names no orders |
| Parameters | The proven current ones, after each change | Applying the changes: version 5 does not state that it ignored one. Only the price scale matters for old rows, and it never changes |
| An order's end, when a block reuses its ID | The `n`th end of an ID belongs to its `n`th order | Ends name no transaction, and adding that needs a rules version and helps no old block |
| Balance at a time | Each change stores the balance after it | Sums or hourly totals read up to 3.6 million rows for an account with 1,000 changes/s, and retention would have to carry totals forward |
| Where that balance comes from | One upsert of the net changes into `balances`, with `RETURNING` | A map in memory saves a tenth of the server's time, but needs its own checkpoint and a long start |
| Orders | A small mutable `open_orders`, and an append-only `ended_orders` | One table would update rows in old partitions, which retention must keep |
| Candles | Six intervals, merged at each commit; a ticker reads at most 84 rows per market | Aggregating trades reads millions of rows |
| Amounts | `numeric` | `bigint` lacks the 64th bit of prices and order IDs |
| Retention | Dropping partitions by block time | `DELETE` costs as much as the insertion, and then a vacuum |

A snapshot does not preserve a dropped table, so a reader could see the old `retained_from` and miss rows. Each request therefore locks `blocks` before its snapshot, and retention locks it first.

## Measurements

Three cores of an AMD EPYC with a load average above 100, shared by one validator, the load, the indexer and PostgreSQL 15. The default workload with a fee has, for each transaction,
2.2 balance changes, 0.17 orders and 0.11 trades. `scripts/measure_indexer.py` has the method.

The first version's server process spent its time as follows, by 200 samples of `pg_stat_activity`. `perf` put `_bt_compare` first, with 15%, and the kernel at 20%.

| Statement | Share |
|---|---|
| `COPY balance_changes` | 53% |
| `COPY transactions` | 22% |
| Upsert of `balances` | 10% |
| Trades and orders | 7% |
| Waiting for the client, which is part of the above and between them | 14% |

Catching up 200,000 transactions of 200,000 accounts, alternately:

| Version | tx/s | Server CPU, µs/tx | Indexer CPU, µs/tx |
|---|---|---|---|
| Rows in execution order | 18,621; 21,711; 22,826 | 45.2; 39.2; 36.9 | 18.7; 15.5; 14.7 |
| Balance changes sorted by account in each commit | 23,804; 26,505; 25,094 | 33.1; 29.5; 31.3 | 19.8; 15.1; 15.5 |
| Also without an index on the transaction ID (chosen) | 29,259; 30,576; 30,554 | 26.0; 23.3; 24.4 | 15.4; 13.9; 15.0 |

The ID index has random keys, so it would also be the first to outgrow the memory. Every node already has that index, with proofs.

With 2 million accounts, two runs caught up at 22,400 and 23,258 tx/s, with 34.8 and 33.0 µs in the server. Storing the genesis took 26 s. Live, the lag had a p99 of 0.73 s at 10,000 tx/s.
At 20,000 tx/s the four programs exceeded the three cores, and it reached 13 s within 30 s. **The target is not shown**: no run had eight cores, and none was longer than 30 s.

Queries took at most 59 ms, with Python's decoding, on 600,000 transactions and a synthetic day of candles, with no concurrent load. Each reads only its page through an index, so a day's rows should
add only index depth and disk reads, which was not measured. At 1.1 kB per transaction, a day at 20,000 tx/s is 1.9 TB.

## What stands in the way

One transaction is one server process, so 33 µs allow at most 30,000 tx/s on any number of cores. The goal needs at least four connections that each copy a share of the accounts. Their commits are then not atomic
with the cursor: it takes either prepared transactions, which PostgreSQL disables by default, or views that hide the rows above the cursor, and their deletion at each start.

## On eight quiet cores

One run of `measure_indexer.py --seconds 30` at commit 636be60a, with the node, the load and PostgreSQL on the same eight cores: the lag at 20,000 tx/s was 186, 186 and 388 ms after 10, 20 and 30 s.
