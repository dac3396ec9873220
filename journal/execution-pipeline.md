# A block's application runs beside the roots of its parent

**Problem.** One thread ran the application, the roots, the write to the speculative state and the commit of each block in turn. Their sum limited the rate, although a child needs only its parent's writes.

| Option | Result |
|---|---|
| The application reads the committed state and all undecided writes | Not built. Each commit would wait for it, and the roots would look up every key again |
| A permanent thread for each stage, with a lock around the speculative state | Not built. Every block pays a handover, also at light load |
| **A thread for one child, only while blocks queue** | No lock, and no change without a backlog |

The child copies its parent's writes into its own cache, and reads the state from before the parent. The execution thread meanwhile computes the parent's roots and performs commits.
It then joins the child, writes the parent to the speculative state, and looks up the new slots of the keys that both have written. A block so takes the longer of the two stages, plus that write.
A block ID determines its ancestors, so a child's writes stay valid whatever happens to the branch in between. A start has no speculative state, and replays as before.

## Measurements

Blocks of 20,000 transactions with three helpers.

| Method | In turn, ms per block | Pipelined |
|---|---|---|
| Alternating groups of 8 blocks in one process, on 10 reserved cores of a loaded machine; median and range of 15 pairs | 123 (87-175) | 99 (78-135), faster in 13 pairs |
| `execution_speed --backlog-count 40`, on an otherwise idle machine. The first figure omits the speculative write, about 7 ms | 69, 76, 76 | 73, 80, 97 |
| The same with the final build and 30 blocks; that write takes about 4 ms | 48, 49, 49 | 55, 55, 61 |

**The methods disagree: the idle machines show no gain.** Only the first alternates, whereas the others time later blocks than the figure beside them. If alternating runs on an idle machine show none either, delete the pipeline.
On the idle machine the child was much slower than the same application in turn. Copying the parent's writes is about 2% of its profile, and the kernel 5%;
the rest is unexplained, and may be cores that share a cache or a physical core. The pipeline also took 3-37% more CPU time, so it needs four cores and a child of 512 transactions. Neither threshold was tuned.

## Deleted

Four validators with seven cores each on an idle host, in single runs of one binary with the pipeline switched on and off:

| Offered tx/s | Confirmed per s, on | Off |
|---|---|---|
| 250,000 | 224,000 | 237,000 |
| 250,000, execution at a higher priority | 223,000 | 236,000 |
| 300,000, the same | 220,000 | 220,000 |

A host whose blocks queue has no idle core for the second stage. Commit b1ae993a deletes the pipeline.
