# Typed tables for the length of one block

**Problem.** Execution saturated at 166,000 tx/s, and the application was its largest serial stage. Every access built a key, hashed and compared its bytes, and decoded and encoded the value.
The target is 1.7 µs per transaction for each serial stage. **The application meets it only in large blocks on a quiet host.**

## Options

| Option | Result |
|---|---|
| Typed books and balances that outlive a block | Not built. It is a third copy of the hot state, which must follow forks, and a start must build or warm it |
| A new ledger for rules version 5, and the old code frozen for replay | Not built: two copies of every rule |
| **One generic table per kind of entry, filled on first use and encoded at the end of the block** | All rules versions share the code. Nothing is kept between blocks, so a start does no further work |

The tables hold balances, orders, levels, queue entries, order counts and the head pages of the cancel log. A table tells the overlay at once when an entry appears or disappears, but not its value.
So the entry count and ordered iteration need no flush; an iteration takes keys from the overlay and values from the table.

With the tables came four smaller changes, which were not measured separately:

- A block seeks once whether any alias exists, and otherwise once per signer, instead of once per order.
- New keys are logged under 12 bytes and under 1 byte, not 4, so an iteration over one level sorts only that level.
- Receipts are encoded at once. A later transaction clears `is_last` through an offset that the account's row keeps.
- A sweep does not probe a sparse level, and prefetches the entries of the order index.

A second step takes typed entries out of the overlay's own hash table, prefetches one transaction at a time instead of 64, and allocates once for a sweep.

## Identical results

The model test hashes the results of its 6,000 random chains, under rules versions 1 to 5, into two digests. They were taken before the change and are now asserted.
Every benchmark below gave equal state roots, and `checks/check_upgrade.py` continues a chain that release da41a81 has stored.

## Measurements

`execution_speed --fee 1 --depth 2 --blocks-per-second 12` with 2 million accounts, alternately on an otherwise idle virtual machine (AMD EPYC), three rows at a time. Application, ms per block, of three runs:

| Block | Before | Tables |
|---|---|---|
| 20,000 transactions | 71, 107, 120 | 46, 49, 49 |
| 8,000, with deposits | 26, 27, 30 | 18, 22, 25 |
| 1,600, as at 20,000 tx/s | 5.3, 6.3, 11.4 | 4.1, 4.4, 5.3 |
| 1,600 and a sweep of 50,000 makers | 165, 177, 214 | 161, 180, 245 |

The tables did nothing for the sweep, which uses each entry once. The second step was measured with both builds on one core of a loaded machine: the application took 12% less over 88 blocks of 6,000,
and 21% less for a sweep of 50,000 makers. For a sweep of one maker, two single pairs disagree: 35% more there, and 21% less (60 ms against 76) on reserved cores.

## Against the roofline

The final build, on another idle machine that was faster: its unchanged fee check took 11 ms instead of 15. So most of the step from 49 to 32 ms is the host. µs per transaction:

| Stage | Roofline | Blocks of 20,000, three helpers, three runs | Blocks of 1,600, no helper, one run |
|---|---|---|---|
| Application | 0.7 | 1.57-1.62 | 2.1 |
| Roots, elapsed | 2.4 on one core | 0.60-0.63 | 1.9 |
| One write, elapsed | 0.5 on one core | 0.21-0.22 | 0.4 |
| CPU time of all, with both writes | 3.6 with one write | 4.0-4.1 | 4.8 |

A sweep of 50,000 makers there takes 182 ms without helpers, or 3.5 µs per fill. The prediction model keeps its 4 µs, because its hosts are slower, so `commit-gap-at-sweep` stays open.
On four real validators, a sweep of one maker's sparse level took 0.29-0.60 s (median 0.33) on reserved cores of an overloaded machine, and 0.2-1.8 s without the reservation.

Four validators with seven cores each were offered 250,000 tx/s for 10 s, three times alternately. The later build also has other changes, mainly to the pool.

| | Before | After |
|---|---|---|
| Confirmed tx/s; the rest was refused | 101,000-107,000 | 113,000-115,000 |
| Cores of the execution thread; of the process | 0.49-0.52; 4.0-4.1 | 0.34-0.36; 4.2 |
| Median from prevote to result, ms | 44-52 | 32-37 |
| Peak resident memory, GB | 1.6 | 1.7 |

No thread was saturated, so execution does not limit that rate. One validator with 2 million accounts peaked at 1.1 GB in 45 s at 20,000 tx/s.

## What remains

The guess that decoding and hashing dominated was half wrong. The first comparison, on an overloaded machine, showed no gain at all (67 and 66 ms), probably because both builds waited for memory.
The profile of the application after the first step is flat. By source line, approximately:

| Part | Share |
|---|---|
| Lookups and prefetches in the typed tables | 19% |
| The overlay's own table, which the second step avoids | 7% |
| First use of a key: the state's index and record | 7% |
| Reading and decoding transactions | 6% |
| `memmove` and `memcmp`; the kernel | 7%; 5% |
| The log of new and deleted keys | 4% |
| The rest, in lines of at most about 1% | 45% |

The prototype that set the roofline at 0.7 µs had no receipts, histories or cancel log. Here a block touches about three keys per transaction, each with some 250 bytes of row, entry and encoding,
which is many times the second-level cache. The next things to try are rows without a copy of their key, a helper that decodes and looks up ahead, and the rows of a parent handed to its child.
Partitioning by market was not tried: it saves no CPU time, and the markets share the quote balances.
