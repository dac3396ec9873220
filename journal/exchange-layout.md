# The exchange's state layout and failure handling

All figures: `cargo bench -p jonquil-exchange`, 2 million accounts, one core of a shared 32-core AMD EPYC machine whose
load average was between 18 and 76. They are noisy: compare only alternating runs. The options in the first two
sections were rejected by reasoning, and were not built or measured.

## Failing whole without a rollback

A transaction must apply whole or fail whole, and one order may fill 50,000 others. With an undo log, an order that
fails at its last fill (a maker's balance overflows, or the taker runs out of funds) leaves the book intact, so
the sender can repeat about 100 ms of work for one fee, thousands of times in a block.

| Option | Result |
|---|---|
| Undo log | Has the repeated sweep. |
| Dry run, then apply | Has it too, and reads twice. |
| 64-bit balances, and genesis limits each asset's total to 2^64 | No credit overflows, but 2 million accounts could start with at most 9 * 10^12 each. |
| **128-bit balances, 64-bit allocations, and the full hold checked first** | No credit overflows and no fill is unfunded, for any genesis. |

So every check is a constant number of reads before the first write. 4,000 unfunded sweeps take 0.9-1.2 ms in all. The
cost: an `ioc` buy needs the funds for its limit price even if it fills lower. Balances are stored without their leading
zeros, so the width costs no space.

## Entries

Each changed entry costs hashing: the roots are about 80% of the time of a block of transfers.

- One entry per account and asset, with the free and the held amount. One entry per account would outgrow the 255-byte
  value limit. Deriving the held amount from the orders would save a write per fill, but an account proof would then grow
  with the number of open orders.
- Three kinds of entry for the book: the order (by account, for cancels and listing), a queue entry (by price and
  sequence, never rewritten) and a level (the aggregate). Without levels, a depth-10 proof would hold every order at
  those prices, about 1,000 in the benchmark. With them it has 3,072 bytes.
- The sequence counter is in the level, which is written anyway, and not in a per-market entry.

A transfer writes 2 entries, a resting order 4, a cancel 4, a full fill 4 plus one per level. The taker's two balances are
written once per order. A fee adds the fee account's entry, once per block.

## Prefetching

Three alternating runs each, execution without the roots, in ms.

| Step | 4,000 transfers | 4,000 replacements | Sweep of 50,000 |
|---|---|---|---|
| No prefetch | 11.2, 9.3, 12.1 | 30, 34, 34 | |
| Two guessed keys per transaction | 3.8, 3.1, 4.0 | 23, 28, 24 | 129, 128, 114 |
| The same binary, later | 3.2, 3.0, 4.5 | 23, 39, 26 | 109, 242, 177 |
| A second pass through the open order; the queue read in batches | 5.2, 3.4, 3.3 | 22, 22, 18 | 81, 66, 66 |

Before the last step, `perf` put 45% of the replacements and 66% of the sweep in the state's key lookup. Batching the
queue about halves the sweep. Its batch grows with the orders already matched, so a small order does not read 64 makers.
The second pass gained less than the profile suggested, and is near the noise. A replacement still takes about 5 µs for
some 15 map operations; a read-modify-write call on the overlay would remove about a quarter of them.

## Priority of a replacement

A proposer classifies a payload without the state, but a replacement inherits its time in force from the state. Giving
every replacement high priority would let a taker jump ahead of cancels by replacing a distant `gtc` order. So the payload
has a `post_only` flag, which both earns the priority and is enforced at execution.
