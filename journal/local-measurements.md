# Measurements on one machine

Each page of the manual once had its own results. Most came from builds with 135 to 200 ms blocks and from a busy machine, and preceded
early receipts, the padded vote log and the work on the pool and on execution. They are kept here as they were written.
`docs/benchmarks.md` has the current figures.

## Commands

Wall time of the release binary on a shared virtual machine with a load average of about 50 on 32 cores, so the figures are noisy. A range
covers three runs; the others are single runs.

| Command | Input | Time |
|---|---|---|
| `init`, `keys generate` | | under 10 ms |
| `genesis assemble` | 10,000 allocations; 2 million | 22 ms; 2.3 to 4.1 s |
| `genesis install` | 10,000 allocations; 2 million | 11 ms; 0.4 s |
| `testnet`, on 6 cores | 2 million accounts | 3.9 to 5.7 s |
| `status`, `query account`, `book`, `orders`, `block` | 4 validators on loopback, 20,000 accounts | 15 to 19 ms |
| `tx transfer` | The same, with blocks every 170 ms | 173 ms |
| `check` | 160,000 transactions, 4 homes | 0.8 s |

## Python

One `AsyncClient` with 2,000 tasks used 113 µs of CPU to sign, submit and verify a transfer, over 20,000 of them in one run.

The table has the median milliseconds for each call, in turn from Rust and from both Python clients, against four debug-build validators on
loopback without emulated latency. The clients are release builds, on CPython 3.11. It is one run on a 32-core AMD EPYC
machine with a load average near 50, so differences below 0.2 ms are noise. The size counts batch items, levels per side,
orders, entries, IDs or transactions. A subscription includes its first update. A submission includes signing and the wait
for the next block, which varies by tens of milliseconds.

```sh
cargo build --bin jonquil && cargo build --release -p jonquil-client --example call_latency
pip install . && PYTHONPATH=checks python python/tests/benchmark.py
```

| Call | Size | Rust, ms | `Client` | `AsyncClient` |
|---|---|---|---|---|
| `sign_operation` | 1 | 0.018 | 0.022 | the same call |
| `sign_operation` | 100 | 0.023 | 0.041 | the same call |
| `get_status` | 1 | 1.06 | 1.22 | 1.37 |
| `get_account` | 1 | 0.79 | 0.98 | 1.06 |
| `get_trade_keys` | 0 | 0.70 | 0.82 | 0.98 |
| `get_transaction` | 1 | 0.67 | 0.84 | 1.01 |
| `get_order_book` | 1 | 0.72 | 0.85 | 1.01 |
| `get_order_book` | 1,000 | 2.65 | 3.50 | 3.73 |
| `get_open_orders` | 1 | 0.84 | 0.96 | 1.10 |
| `get_open_orders` | 1,000 | 1.83 | 2.83 | 2.96 |
| `get_account_history` | 1 | 1.21 | 1.44 | 1.45 |
| `get_account_history` | 100 | 1.54 | 1.82 | 2.01 |
| `get_block` | 0 | 0.81 | 0.98 | 1.15 |
| `get_block` | 2,000 | 1.17 | 1.39 | 1.50 |
| `subscribe_book` | 1 | 2.11 | 2.06 | 2.17 |
| `subscribe_book` | 1,000 | 2.74 | 3.78 | 4.11 |
| `subscribe_confirmations` | 2,000 | 9.9 | 14.1 | 13.6 |
| `submit_transactions` | 1 | 106 | 129 | 119 |
| `submit_transactions` | 2,000 | 214 | 221 | 249 |

These are release builds against a follower with blocks of about 3,400 transactions, at a load average of 50 to 100. Ranges cover
three runs, or two for `fetch_checkpoint`. A proxy adds the round trip. [Streams](#streams) has the replay of streams.

| Call | Input | Loopback | 100 ms round trip |
|---|---|---|---|
| `resolve_transaction`, after the expiry | Expired, `lifetime=1` | 0.3-0.5 s | 4.4-4.5 s |
| | Expired, `lifetime=25` | 0.6-1.6 s | 3.8-6.2 s |
| `fetch_checkpoint`, with the connection | No change; three changes | 4-15 ms; 17-18 ms | |

## RPC

On a 32-core AMD EPYC machine, over loopback, with a mock node that has one RPC thread and checks no signatures:
`cargo bench -p jonquil-rpc --bench load -- confirm RATE READ_RATE`, and `-- index`. Ranges are over three runs
(two for the index).

| One connection, 100 validators, 200 ms blocks | Server cores | Client cores | Commit to verified, p50 / p99 |
|---|---|---|---|
| 6,000 tx/s and 2,500 reads/s | 0.07-0.08 | 0.26-0.29 | 7-8 / 9-20 ms |
| 30,000 tx/s and 2,500 reads/s | 0.15-0.16 | 0.47-0.48 | 19-21 / 29-32 ms |

A caller that awaits each reply gets 3,400-3,700 verified reads a second (`-- sequential`).

Indexing 12 million transactions costs 0.04-0.05 cores per 20,000 tx/s, in a process of 55-63 MB.

Each method on a `localnet` of four validators without emulated latency, after 100 batches of 4,000 transactions:
`cargo bench -p jonquil-rpc --bench methods -- GENESIS ENDPOINT`. Medians of 21 calls in one run, at a load average of
about 30, in ms. "Raw" includes parsing the JSON, and "library" the verification. [Streams](#streams) has
the subscriptions.

| Method | Small input | Raw | Library | Large input | Raw | Library |
|---|---|---|---|---|---|---|
| `getAccount`, `getTradeKeys`, `getStatus`, `getEvidence` | | 0.5-0.7 | 0.6-0.8 | | | |
| `getOrderBook` | Depth 10 | 0.9 | 0.8 | Depth 1,000 | 3.3 | 1.9 |
| `getOpenOrders` | 10 orders | 0.5 | 0.8 | 1,000 orders | 5.6 | 1.8 |
| `getTransaction` | Cached block | 0.6 | 0.9 | Block read from the log | 4.7 | |
| `getBlock` | Header | 0.5 | 0.9 | 4,000 IDs; full | 1.9; 5.1 | 2.3; 9.3 |
| `getAccountHistory` | 1 entry | 0.8 | 1.2 | 1,000 entries in few blocks | 15 | 6.7 |
| | | | | 100 entries in 100 large blocks | | 282 |
| `getBlockTimelines`; `rpc.discover` | | | | 120 KB; 30 KB | 3.3; 1.4 | 2.4 |
| `sendTransactions`, until `pending` | 1 | 1.1 | | 1,024 | 23 | |

A receipt in a block that is not cached costs reading and hashing that block: about 3 ms for 4,000 transactions.

## Streams

On a shared 32-core AMD EPYC machine at a load average of 30 or more, over loopback, so the figures are noisy.

10,000 connections that subscribe to blocks, five blocks a second, on two server threads of a mock node:
`cargo bench -p jonquil-rpc --bench load -- subscribers 10000 VALIDATOR_COUNT`. Every connection received every block.

| Validators | Runs | Server cores | Block to subscriber, p50 / p99 | Peak RSS |
|---|---|---|---|---|
| 4 | 1 | 1.4 | 99 / 253 ms | 303 MB |
| 100 | 2 | 1.3-1.7 | 106-143 / 338-870 ms | 547-870 MB |

The RPC threads of a follower behind one validator at 1,000 tx/s, under [`jonquil read-load`](../docs/followers.md#measuring-a-node), in cores per 1,000 streams:

| Block interval, ms | 135 | 80 | 50 | 40 |
|---|---|---|---|---|
| Accounts, mostly idle | 0.026 | 0.022 | 0.028 | 0.033 |
| Blocks | 0.21 | 0.37 | 0.58 | 0.87 |
| Books | 0.23 | 0.39 | 0.60 | 0.78 |

With 100 validators a certified header is 9 KB, so 1,000 block streams need 0.9 Gbit/s at 80 ms. An idle account stream gets one
header and one state proof in 2 s. A validator has one RPC thread by default: serve this many subscribers from a follower.

| Replay on a `localnet` with [large blocks](#rpc), three runs | Time |
|---|---|
| Library: 220-290 heights of blocks | 21-46 ms |
| Library: 290 heights of a market, first call (two runs); later calls | 89-248 ms; 21-31 ms |

Release builds against a follower with blocks of about 3,400 transactions, at a load average of about 50. Ranges cover two runs,
and the commands include the start of the process.

| Call | Input | Time |
|---|---|---|
| `watch blocks` | 1 height; 1,000 | 51-80 ms; 235-378 ms |
| `watch book` | The snapshot; 100 heights | 66-67 ms; 154-214 ms |
| `watch fills --market` | 100 heights | 206-265 ms |
| Python: `subscribe_blocks` | 1,000 heights | 246-296 ms |
| Python: `subscribe_market_fills`; `subscribe_book_changes` | 100 heights | 77-87 ms; 55-58 ms |

Accounts, on a validator without the index while a `localnet` ran at 20,000 tx/s, at a load average of about 45; three runs.

| Command | Input | Time |
|---|---|---|
| `query history` | 1 entry; a page that ends at the 200 ms limit | 34-85 ms; 299-385 ms |
| `watch account` | 562 idle heights, then 1 entry; 100 heights with 786 entries | 45-77 ms; 1.3-1.5 s |
| `watch fills --account` | 10 heights with 341 fills | 67-146 ms |

The replay of a busy account is the slowest, because each block is read and hashed whole, at low priority.

At 20,000 tx/s the account index adds 0.01 cores and 11 bytes of disk per transaction.

## Followers

One follower pinned to 2 cores of a 32-core AMD EPYC virtual machine, over loopback, behind one validator at 20,000 tx/s with
2 million accounts and 80 ms blocks. One run of 8 s each. The validator, the clients and unrelated builds shared the machine
(load average 22 to 31), so the latencies are noisy and include the client's own queueing.

| Load, one stream per connection | Cores | Peak RSS, MB | Read p50 / p99, ms | Fan-out p50 / p99, ms |
|---|---|---|---|---|
| None | 0.26 | 479 | | |
| 10,000 account streams | 0.54 | 793 | | 24 / 69 |
| The same and 10,000 reads/s | 1.13 | 798 | 3.6 / 25 | 34 / 82 |
| The same and 20,000 reads/s | 1.63 | 808 | 10 / 144 | 27 / 80 |
| 10,000 block streams (125,000 updates/s) and 1,000 reads/s | 1.95 | 819 | 118 / 286 | 104 / 260 |
| 1,000 book streams and 1,000 reads/s | 0.73 | | 1.4 / 18 | 9 / 30 |

At the same rate, a follower commits a block 4.8 ms after its upstream validator (median; p99 40 ms), and a follower of
that follower 6.1 ms after the validator (p99 59 ms). A real network adds its delay. With an empty disk it was active
after 11 s, from a snapshot with 512 blocks of history. [The journal](followers.md) has the runs.

On its own two-core machine behind 100 validators at 20,000 tx/s ([method](benchmarks-0.1.0.md#method)), with 10,000 connections
and account streams, one run of 20 s each. Certificates are 25 times larger there, and the tunnel shares the cores.

| Reads/s | Cores | Peak RSS, MB | Read p50 / p99, ms | Fan-out p50 / p99, ms |
|---|---|---|---|---|
| 1,000 | 0.68 | 855 | 4 / 34 | 47 / 165 |
| 5,000 | 0.82 | 930 | 14 / 329 | 123 / 972 |
| 10,000 | No result within 45 s, in a build that shed no reads | | | |

One follower on 2 cores of an idle 32-core AMD EPYC, behind 4 validators at 10,000 tx/s with 200,000 accounts. It had
10,000 connections and account streams, and 200 tx/s went through it. Three runs of 8 s.

| Offered reads/s | Answered per s | Refused | Timed out or not sent | Transactions confirmed | Fan-out p50, ms |
|---|---|---|---|---|---|
| 40,000 | 39,850-39,970 | 0-0.4% | 0 | All | 54 |
| 80,000 | 41,900-45,900 | 25-40% | 2-21% | All | 148-593 |

## Validator set changes

One run with 6 to 8 validators on one shared, busy 32-core machine, so the times are noisy: an optimized test build,
emulated four-region latency, 170 ms blocks, 2,000 tx/s and eight changes. The gaps are those of `getBlockTimelines` on one
validator. No round failed at a change, and all 88,000 transactions were confirmed.

| Measure | Value |
|---|---|
| Commit gap before the first block of a new set | median 277 ms, from 168 to 429 ms |
| Commit gap at 172 other heights | median 154 ms, maximum 303 ms |
| `validators submit`, to the verified proof | median 442 ms |
| `validators sign`, `propose`, `list` | median 16, 28, 35 ms |
| `validators list` with eight proofs: fetched, stored | 30 ms, 19 ms |
| `getValidatorChanges` with eight proofs, over HTTP | 1.8 ms |
| Size of a proof | 648 to 714 bytes; each further signer adds 66 |

## Exchange

`cargo bench -p jonquil-exchange`: 2 million accounts and 50,000 resting orders, on one core of a heavily shared
32-core AMD EPYC machine. A range is over two runs. [State](#state) has the figures for the built-in workload.

| Block | Execution | With the state and receipts roots |
|---|---|---|
| 4,000 transfers between random accounts | 3.5-4.3 ms | 7.0-7.8 ms |
| 4,000 replacements | 10-16 ms | 13-20 ms |
| One order that fills 50,000 orders | 57-79 ms | 109 ms |
| 4,000 such orders that fail for lack of funds | 0.8-1.1 ms | 1.7 ms |

A sweep of 50,000 distinct makers in a large book costs more: [State](#state) has its phases. On four 2-core
validators with emulated latency, 170 ms blocks and 20,000 transfers a second, the commit gap at one or four such sweeps was
300-398 ms in 20 of 24 cases, and 411-571 ms in the rest. The book had about 700,000 orders, and the host was contended.

On a loaded 4-validator `localnet` with 200 ms blocks, `jonquil tx batch` took a median of 177 ms with 1 item and 200 ms with 100,
and one `tx cancel-all` of 15,707 orders took 229 ms. `query keys` took 18 ms with no key and 19 ms with 64.

A depth-10 book with one full side has a proof of 3,200 bytes, built in 5 µs.

## State

`cargo run --release -p jonquil-workload --example execution_speed` runs the built-in workload on 2 million accounts, with
`--transaction-count`, `--helper-count`, `--sweep-count` and `--depth`, the number of undecided ancestors.
These are wall times in ms on an otherwise idle 32-core AMD EPYC
virtual machine with AVX-512: medians of three runs.

| Transactions per block | Helpers | Application | Roots | Apply |
|---|---|---|---|---|
| 8,000 | 0 | 13.3 | 10.7 | 2.8 |
| 8,000 | 3 | 13.1 | 5.4 | 2.1 |
| 30,000 | 0 | 49 | 35 | 8.3 |
| 30,000 | 3 | 48 | 17 | 5.9 |
| 4,000, and a sweep of 50,000 makers in a book of a million | 1 | 100 | 58 | 28 |

With `--transaction-count 3200 --blocks-per-second 12 --fee 1 --depth 4`, an idle AMD EPYC core without AVX-512 IFMA spends about 15.5 ms per
block, both writes included, and a proposal waits 1.7 ms for its fee check.

The other figures are from one core of the first machine under heavy load.
`cargo bench -p jonquil-state` has 2 million balances and a million orders, and blocks of 4,000 transactions on uniformly
random keys. Ranges are over runs.

| Operation | Cost |
|---|---|
| Resident memory | 350 MB |
| Execute a block, with both roots | 13-24 ms |
| Apply it | 3.0-3.7 ms; 3.1-8.5 ms with a live snapshot |
| Execute a sweep of 50,000 entries, with a seek for each | 81-98 ms |
| Proof of one key: size, prove, verify | 1,192 B, 2 µs, 5-8 µs |
| Proof of 100 entries in adjacent slots | 13,417 B, 6-7 µs, 27-35 µs |
| Read a chunk | 0.16 ms |
| Build or restore 2 million balances | 0.3-0.6 s |
| Build a state of one entry | 4-6 µs |

## Storage

`cargo bench -p jonquil-storage`, on a shared AMD EPYC virtual machine with ext4; one run, encoding and fsync included.

| Operation | Mean |
|---|---|
| Vote log frame with one lock of 67 signatures | 0.51 ms |
| Block of 8,000 transactions (2 MB) | 2.2 ms |
| Commit record without receipts | 0.56 ms |

## Gossip and mempool

Gossip on virtual time, with a 40 ms tick and the four regions' delays and without bandwidth or CPU limits. Latency is from
publication to delivery: `cargo test -p jonquil-gossip -- --nocapture`.

| Validators | Condition | Frames per validator per second | p50 / p99, ms |
|---|---|---|---|
| 16 | 20,000 tx/s | 172 | 77 / 156 |
| 100 | 20,000 tx/s | 198 | 76 / 156 |
| 400 | 20,000 tx/s | 454 | 75 / 156 |
| 100 | Same, clocks skewed by up to an hour | 624 | 89 / 183 |
| 400 | Same, clocks skewed by up to an hour | 868 | 91 / 183 |
| 100 | 2,000 tx/s, first 1.5 s in which a third of the relays drop | | 110 / 935 |
| 100 | 5,000 tx/s, 5% of the frames lost | | 85 / 995 |

Pool operations on 8,000 transactions, with a million pending and 2.4 million committed nonces, on one core of a
shared, heavily loaded AMD EPYC machine: `cargo bench -p jonquil-mempool`.

| Insert | Select | `visit_candidates` | Check | Commit |
|---|---|---|---|---|
| 6.7 ms | 1.4 ms | 0.5 ms | 1.4 ms | 7.2 ms |

## Propagation

`cargo bench -p jonquil-propagation --bench network` runs 100 validators in four regions on virtual time, with a block
of 8,000 transactions of 250 bytes and 1 Gbit/s uplinks. Only signature checks take CPU time there, and the commit time
is computed from the ready times and two steps of direct votes.

| Misses | Last validator ready | Last commit | Proposer upload | Repaired | From the proposer |
|---|---|---|---|---|---|
| None | 79 ms | 191 ms | 2.60 MB | 0 | 0 |
| 30% of validators lack 5-10% each | 85 ms | 192 ms | 2.60 MB | 18,057 | 0 |
| One group lacks 5% | 238 ms | 238 ms | 2.60 MB | 9,920 | 0 |
| Only the proposer has the block | 322 ms | 432 ms | 2.60 MB | 784,000 | 0 |

`PENDING_COUNT=1000000 cargo bench -p jonquil-propagation --bench reconstruction` times the same block on one core. On
a shared, overloaded AMD EPYC virtual machine, encoding took 0.4-0.5 ms. Decoding and rebuilding against a million
pending transactions took 2.2-4.2 ms with warm caches, and 4.2-4.9 ms with cold ones.

## Scenarios

A build of version 0.1.0, one run each: 16 validators, 2 million accounts, 20,000 tx/s for 28 s (`overload`: 100,000), emulated regions,
on 26 cores of a shared machine. Times are ms. The p99 covers the transactions that were not refused after a 5 s warm-up, and the gap
is that of the median node.

| Scenario | Faults | Confirmed | Confirm p99 | Longest gap | Failed rounds | Cores per validator | Peak RSS (GB) |
|---|---|---|---|---|---|---|---|
| `gossip-lag` | 198,014 | 100.00% | 742 | 231 | 0 | 1.06 | 0.66 |
| `short-id-collisions` | 127,595 | 100.00% | 1,120 | 475 | 0 | 1.00 | 1.27 |
| `proposer-crash` | 3 | 100.00% | 952 | 600 | 1 | 1.01 | 0.74 |
| `failed-rounds` | 122 | 100.00% | 1,210 | 790 | 13 | 0.98 | 0.75 |
| `region-outage` | 135 | 100.00% | 1,240 | 600 | 1 | 0.94 | 0.74 |
| `quorum-loss` | 1,097 | 75.14% | 12,200 | 8,167 | 1 | 0.75 | 0.75 |
| `pause` | 130 | 100.00% | 1,940 | 1,025 | 3 | 0.96 | 0.81 |
| `restart-all` | 16 | 95.59% | 3,550 | 2,249 | 1 | 1.00 | 0.77 |
| `disk-rollback` | 3 | 100.00% | 1,310 | 792 | 1 | 1.08 | 0.77 |
| `byzantine` | 3,625 | 100.00% | 1,070 | 470 | 4 | 0.75 | 0.78 |
| `overload` | 1,276,206 | 77.69% | 10,300 | 922 | 2 | 1.28 | 1.56 |

No run broke a promise. `overload` saturates those cores, and missed a speed limit in two runs of four: its longest answer took 1,027 ms
here, against 1,000, and the longest gap of another run was 1,107 ms, against 935.

## Simulator

With all fault kinds, these seeds have no violation and no stall. Of the 20,000, 279 check safety alone.

| Validators | Seeds | Slowest recovery, virtual time | Time per seed on a busy machine |
|---|---|---|---|
| 4 to 16 | 1000000..1020000 | 48.8 s | 0.6 s |
| 100 | 0..70 | 69.1 s | 1 minute |
| 400 | 0..2 | 5.0 s | 3 to 8 minutes |

The slow recoveries that were traced follow a forward step of clocks, which a validator [ignores for 30 s](../docs/protocol.md#block-time).
Without clock faults, the slowest recovery of 1,000 seeds takes 13.4 s.

## Models and the differential test

The search is exhaustive within these limits. It takes 20 s on two cores of a shared virtual machine, and the larger
limits take 3 minutes on four.

| Model | Limits | States | Larger limits | States |
|---|---|---|---|---|
| `rounds` | 4 rounds, 3 blocks, one validator that executes differently | 40,210 | 8 rounds | 5,273,564 |
| | The same, with any result from any execution | 66,788 | 8 rounds | 11,153,884 |
| `streaming` | 2 heights, 2 rounds, 8 blocks | 76,523 | | |
| | 2 heights, 3 rounds, 4 blocks | 315,163 | | |
| | 2 heights, 4 ordered rounds, 3 blocks | 491,016 | Any order | 6,165,884 |
| | 3 heights, 2 rounds, 4 blocks, `W` = 2; 3 | 71,057; 220,589 | 3 ordered rounds, 6 blocks | 6,608,274 |
| | A validator set change that replaces a branch; that is inside one | 11,333; 30,396 | | |
| | Any result from any execution, without the progress check | 58,921 | | |
| | Locks adopted from other validators | 44,199 | | |
| `recovery` | `W` = 2, 6 heights, 1 disk fault, any number of restarts | 175,665 | 2 faults | 6,966,647 |
| | `W` = 3, 7 heights, 1 disk fault | 662,419 | | |
| | `W` = 1, 4 heights, 2 disk faults | 382,896 | 3 faults | 3,292,357 |
| `complaints` | Four regions of 25, with 21 and 12 faulty validators in adjacent ones | 100,797 | | |

| Of 10,000 schedules | Count | Required |
|---|---|---|
| Compared to the end | 9,408 | 85% |
| With a lock | 8,911 | 50% |
| With a decision | 7,182 | 50% |
| With a nil prevote while locked | 5,500 | 1% |
| Reaching round 6 | 4,624 | 1% |
| With a prevote for a re-proposal | 2,305 | 1% |
| With a re-proposal that releases a lock | 138 | 1% |
