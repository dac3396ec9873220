# A bound on the work of a block

Each transaction had 16 steps, plus one for each item, outside every limit. 5,300 batches made a valid block of 689,000 fills and 134 MiB.

| Option | Verdict |
|---|---|
| Count those steps during execution | Whoever comes first in a block truncates everyone else's orders |
| A static cost that includes all 16 steps | A limit that bounds the time would admit only 3,855 takers in a block |
| **A static cost with 4 guaranteed steps, and one limit on all further ones** | 13,107 takers in a block. A block that is not full leaves each its 16 steps |

The cost is a rule of validity, so a Byzantine proposer cannot exceed it, and an honest one defers a transaction instead of failing it. A block that
is full by cost must not count as omitting transactions, so complaints sample the cost too.

The limit of 65,536 is three times a 135 ms block of the built-in workload at 100,000 tx/s (about 21,600), and 2.4 times that of 2,000
post-only requotes a second (27,000). A wider margin is not available: those requotes alone take about one core.

## Measurements

`execution_speed` with and without `--version-1`, alternately, with several series at once. The times are the application, the roots and the apply
together, in ms. The machine had a load of 45-100 on 32 cores, and version 1 took about 2.7 times as long as it does there when idle.

| Block | Version 1 | Version 2 |
|---|---|---|
| 8,000 transactions of the built-in workload | 67, 71, 85 | 92, 82, 79 |
| 13,500, measured before version 1 stopped prefetching the new keys | 121, 120, 123 | 146, 148, 152 |
| 4,000, and 270 requotes | 321, 341, 343 | 382, 266, 249 |
| 4,000, and a sweep of 50,000 makers; 1 helper | 503, 468, 494 | 585, 501, 589 |
| A full block: 4,000, 590 requotes and that sweep; 1 helper | 1,287, 1,299, 1,066 | 1,095, 934, 627 |

Version 2 costs about 20% more, which scales to 0.7 µs for each transaction on the idle machine. A profile showed no single cause. The full block
scales to 230-405 ms, of which 210-370 precede the precommit.

The total was first 98,304, from a guess of 3 µs for each unit. With it the full block took as long as under version 1 (1,432, 1,615 and 1,373 ms against 1,527,
1,564 and 1,299, without a helper): a replacement in a large batch takes nearer 5 µs. 81,920 is about the least that admits a sweep of
50,000 beside 90,000 tx/s. Not tried: prefetching by items instead of by 64 transactions, and sizing the overlay by cost.
