# Two stages of execution over one copy of the state

**Problem.** One thread ran a block's application, its roots and two writes: one to a private copy of the state, on which children executed, and one at the commit.
A validator cloned that copy at the first block with an undecided parent, which took up to 14 s with 100 million accounts, and doubled its memory.
[An earlier pipeline](execution-pipeline.md) kept the copy, copied the parent's writes into each child, and gained nothing.

## Options

| Option | Result |
|---|---|
| Copy-on-write pages | Not built. Uniform writes would copy about 1 GB per block of a large state |
| One state at the newest block, and undo logs for readers | Not built. Execution would write to what readers see, and every proof would pass through the logs |
| The application reads its ancestors by slot | Not built. A child would wait for its parent's slot allocation and leaves |
| One mutable map of the current branch | Not built. It needs a removal at each commit, a rebuild at each fork, and a lock that fee checks share |
| **Immutable maps for each block: by key for the application, by slot for the roots** | A lookup costs more with each ancestor. A discard is a `drop`, and any thread can read them |

The application finds a key through a Bloom filter and a table for each ancestor, and copies and decodes the value again; typed rows do not outlive their block.
An entry remembers its slot, or the height that has inserted its key, so the roots need no second search.
To place a new key, the roots search the committed key list, and then follow the one link through each ancestor's changes.

A commit needs the state exclusively, and the application would hold it for a whole block. It therefore yields its read lock at each prefetch, about every 64 transactions.
That is invisible to it, because the write sets hide all that an ancestor's commit changes. Only the skip links of iterations had to change: they were slots, which a commit reuses, and are now ranges of keys.
Readers take a second lock first, so a commit that waits for a slow reader does not yet block the application.

## Measurements

All ran on a 32-core AMD EPYC (Zen 5) whose load average was 80 to 180, so memory was slow, and absolute times are up to twice those of an idle host.
For the first table, one program linked both versions, gave each block of the built-in workload to both in turn, and required equal results. CPU µs per transaction, without helpers; ranges of three runs:

| Accounts, block, undecided ancestors | 8ed013ae: application, roots, two writes | Now: application, roots, one write | Sum, against 8ed013ae |
|---|---|---|---|
| 2 million, 20,000, 2 | 2.20-2.27, 1.32-1.34, 0.58-0.60 | 2.53-2.65, 1.68-1.77, 0.34 | +11 to +13% |
| 30 million, 20,000, 2 (one run) | 2.39, 1.61, 0.81 | 2.73, 2.05, 0.45 | +9% |
| 2 million, 800, 1 | 2.35-3.36, 1.99-2.89, 0.84-1.29 | 2.58-3.84, 2.28-3.28, 0.47-0.69 | +3 to +4% |
| 2 million, 800, 4 | 2.46-3.08, 2.11-2.65, 0.93-1.14 | 2.95-3.78, 2.89-3.56, 0.57-0.67 | +17 to +18% |

**One copy alone costs CPU time.** The guess was that the saved write would pay for the sparse maps. It does so only with one ancestor. At 20,000 tx/s the cost is up to 1.1 µs of a validator's 45 or so.
A lone validator on two cores, which has few undecided blocks, took 7.6 µs in `execution` against 8.0, with a p99 of 89 ms against 100 (one pair).

**The pipeline** is measured by `execution_speed --fee 1 --depth 2 --blocks-per-second 3 --transaction-count 20000 --block-count 40 --helper-count 3 --pipelined`, on five cores, alternately, in µs per transaction:

| Version | Runs |
|---|---|
| 8ed013ae, without `--pipelined`: `total`, which omits its second write of 0.2-0.4 | 4.76, 2.95, 4.26 |
| Two stages: elapsed | 3.08, 2.63, 2.87 |
| The application's thread in them | 2.76, 2.35, 2.60 |

So the rate is now that of the application, plus a tenth for the commits that pause it. These runs precede the split of a commit's records among the helpers.
Two pairs with it gave 3.25 and 2.40 against 4.20 and 3.15, and a pause of 0.29 and 0.20 against 0.27-0.32: the noise hides whether the split gains anything.

**Memory,** of a lone validator with 30 million accounts at 20,000 tx/s, in one pair of runs: 4.0 GB against 6.5, and `active` after 4.7 s against 8.1. The old version had made its copy before it answered, so neither showed a commit gap above 81 ms.

## What failed

| Attempt | Result |
|---|---|
| `hashbrown` maps of each ancestor's leaves and tree nodes | The roots took 1.5 to 1.8 times as long as before: each probe of a map that is four blocks old is two dependent cache misses. The queries ascend, so a branch-free merge of sorted indexes replaced them, and needs no map |
| Reading an ancestor's new keys from its leaves | 0.6 µs per transaction. They are now copied into one sorted buffer |
| Prefetching the state's bucket for each key, before the filters | Slower, because many keys are in an ancestor. Undoing it, with a search of the key samples that prefetches seven pivots, saved 2 to 6% |
| Building both indexes while the block is still cached | No gain beyond 1%. The first child builds them, so a replay builds none |

## The differential test

`crates/workers/tests/differential` compares the workers with `execute_block` on a flat state, under three thread layouts, with forks, discards, restores and a concurrent reader. Digests pin the oracle's own results.
Of eleven seeded defects, nine fail it within its first five seeds: a filter's false positive taken as a deletion; the committed entry count; ancestors missing from an iteration, the tree or the free list; own deletions still iterated;
a deleted predecessor's link; kept forks; and no wait for a restore. With an ignored deletion and with a gap that hides a live key it does not terminate, and `crates/state/tests/overlay_tree.rs` fails an assertion.

Three runs of a harness of power losses and disk damage on five busy cores lost nothing. Two ended because a node had not caught up within 45 s: one of an early build of this change, with a
follower that wrote a segment for each block, and one of 8ed013ae. The final build passed.

## Roofline and next steps

The application's roofline remains [0.7 µs](typed-ledger.md), and it is now the only serial stage but for the commit's pause. Its profile, with two ancestors:

| Part | Share |
|---|---|
| First use of a key: its hash, the filters, the state's index and record, the new row | About 35% |
| The log of new and deleted keys | 5% |
| Indexing the parent's writes, and sorting its new keys | 3% |
| Decoding payloads | 2-3% |
| Receipts and links | 2-3% |

Moving decoding and receipts to other threads would therefore gain little. In order:

1. **Resolve predicted keys on another thread,** against the committed state. The application then checks only the filters of the blocks since, which must outlive their commit. That is most of the 35%.
2. **Keep the typed rows of a parent for its child.** It removes the filters, the copy and the decoding for busy keys, which is what this step has added.
3. **Let followers and the replay of a start execute ahead.** Both wait for each commit, so only validators use the pipeline.
4. Checkpoints of the changed slots: `LeafBatch::changed_slots` has them. Then payment shards.

A block that seeks across a long run of keys which an undecided ancestor has deleted steps over it once, so each child of a sweep repeats that until the commit.
