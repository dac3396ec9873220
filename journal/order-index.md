# Only large accounts get an index by market

**Problem.** A cancel-all of one market read and skipped the account's other orders. Skips were free and shared a limit, in the block and in the fee check, so 32 accounts could stop another's cancel-all.

| Option | Result |
|---|---|
| An entry `(account, market, ID)` for every order | 16% more CPU time per block, see below |
| Put the market into the order's key | IDs are unique across markets, which then needs a second entry too. Released clients prove the old key |
| Index only the orders outside an account's first market | A cancel-all of that market still skips the others |
| **Index an account from its 65th order until it has none** | A scan reads at most 64 orders plus those of the current batch, and counts as no step |

The first block of rules version 5 indexes the existing large accounts. The fee check lost its shared limit; it reads at most 64 orders and 64 aliases per transaction.
A test compares the results with the scan of version 4, with upgrades at 40 heights.

## The fee per step

Charging afterwards is free for an account without a balance, so an item takes only the steps that it can afford beside its hold. An aborted batch pays from the balance that it started with.
A cancel-all must not stop for lack of funds, so it pays what is free, unless a batch can undo it. The default is 0, because an upgrade must not change fees.
The random reference model has no step fee; `tests/step_fees.rs` covers it.

## Cost

`execution_speed --account-count 100000 --transaction-count 3200 --fee 1 --depth 2 --block-count 150`. The builds of one series ran at the same time on a shared, overloaded machine. CPU ms per block:

| Series | Build | Six runs | Sum against "before" |
|---|---|---|---|
| 1 | Before | 18.8, 19.6, 20.4, 18.5, 17.8, 18.2 | |
| | [Market rules](market-rules.md), this index and [order ends](order-ends.md) | 20.0, 20.4, 19.9, 19.8, 19.0, 18.9 | +4.0% |
| 2 | Before | 18.5, 13.7, 18.7, 14.6, 15.9, 18.1 | |
| | Also [sponsors](sponsors.md) | 18.9, 15.1, 17.2, 19.2, 15.5, 19.6 | +6.1% |
| | Final | 18.5, 14.4, 18.6, 14.3, 14.0, 18.2 | -1.5% |
| 3 | Before | 19.3, 19.1, 19.4, 18.7, 19.0, 18.3 | |
| | Final | 19.9, 19.4, 19.5, 18.0, 18.5, 19.1 | +0.5% |
| | Final with `MAX_UNINDEXED_ORDERS = 0` | 22.1, 22.4, 22.2, 21.4, 22.2, 22.2 | +16.4% |

The estimate for all features was 1-2%, and wrong. The final build recovers the loss with two changes, which were measured only together: a replacement seeks its signer's aliases once
instead of three times, and a decoded request is no longer copied. The fee check took 3.5% longer in series 3, and the same in series 2.

Instruction counts were not available: the machine has no counters, and the example crashes under Valgrind when it reads the clock.

## Sweeps

The benchmark above has no large account. A sweep of 50,000 orders of one maker (`sparse-queue-sweep`, limit 0.4 s) executes in 0.38-0.47 s, and exceeds the limit in 4 of 5 runs. Version da41a81
takes 0.22-0.37 s in 4 runs, on the same overloaded machine. The probable cause, not bisected, is the index: each fill deletes three entries instead of two.

The [typed ledger](typed-ledger.md) prefetches the index entries, and no longer probes a sparse level before it iterates over it.
