# From 160,000 to about 210,000 transactions per second

**Problem.** Four validators with seven cores each should confirm 250,000 tx/s with a p99 of at most 750 ms, and reached 160,000. **The target is still missed:** they now confirm all of 250,000, but with a p99 of 1.2 to 1.4 s.

All runs are `scripts/benchmark-pinned --cores 7 --fee 1 --presign --seconds 10` on an idle AMD EPYC without AVX-512 IFMA, built without link-time optimization. Thread figures are those of the validator with 40% of the
submissions. The driver's four cores were nearly full, which adds 15 to 60 ms to a p99. Times are ms.

## Changes

[The AVX2 verifier](avx2-signatures.md) took the process from 5.5 to 4.0 cores at 160,000 tx/s. The next four changes were measured together, in one pair of runs at that rate, so each row has only the thread on which it acts.

| Change | Figure | Before | After |
|---|---|---|---|
| Signature jobs of submissions grow faster than their rate, up to 1,024 instead of 512 | Cores of `verify-submit` | 0.85 | 0.66 |
| A session's entries are a deque, and its index cell has the last one. A commit refunds only the credit that its block can include | Cores of `engine` | 0.52 | 0.44 |
| A sample of the ordered index has 44 bytes of its key instead of 20, so the orders of one account need no record. The drop of a block prefetches | Cores of `execution` | 0.50 | 0.43 |
| The fee check reads each payer once, after a pass over the block, and sums debits by hash | Median from the block's time to its first shard | 93 | 75 |
| All | p50 / p99 | 428 / 684 | 393 / 606 |

The unchanged `rpc` threads went from 0.54 to 0.49 cores in that pair, so up to a tenth of each row is the host. The [execution pipeline](execution-pipeline.md#deleted) gained nothing, and is deleted.
Jobs of 2,048 then saved another 0.1 cores at 250,000 tx/s. A higher initial admission rate, tried together with longer queues, lowered the first second's p99 at 200,000 from 1,044 to 692. Seven cores now start at 342,000.

## Result

| Offered tx/s | Refused | p50 / p99 | Gap p99 | Cores | Peak RSS, GB |
|---|---|---|---|---|---|
| 200,000, before the last two changes | 0 | 457 / 737 | 169 | 4.7 | 1.9 |
| 220,000, three runs | 0 | 522 / 926, 471 / 827, 467 / 741 | 158-213 | 4.3-4.7 | 2.0 |
| 250,000, two runs | 0 | 709 / 1,376, 635 / 1,188 | 231, 242 | 4.9, 5.1 | 2.3 |
| 270,000 | 20% | 498 / 1,335 of the accepted | 198 | 4.2 | 2.1 |

At 20,000 tx/s the peak RSS is 1.0 GB. None of these runs lasts the 120 s in which the replay set fills.

`peers/commonware` with signatures alternated with those runs, on the same cores (`CORES_PER_VALIDATOR=7 run-local 4 PORT regions --verify-signatures --threads 7 --region-order 0,3,1,2`, steps of 5 s). With 100 ms blocks it kept the gap p99 within 400 at
120,000 tx/s and not at 160,000, twice; with its default interval, at 90,000. The ratio is therefore at most 2.1, and more than 1.6. Its verifier has no vector code on this host, so IFMA would favour it.

CPU µs per gossiped transaction at 100,000 tx/s with IFMA, in one run on a shared Zen 4:

| | Roofline | Measured |
|---|---|---|
| Signatures | 6.1 | 7.0 |
| Application, roots and writes | 3.6 | 4.5 |
| Engine | 0.1 | 2.3 |
| Network | 0.9 | 1.8 |
| Log, index and the rest | 0.6 | 1.3 |
| Total; the target is 14 | 11.3 | 16.9 |

## What limits it now

At 250,000 tx/s two cores are idle. Each of the four validators is in another region, so every block waits about 60 ms for its parent, and then about 2.3 µs per transaction for reconstruction, validation, selection and the fee check.
Blocks grow to a mean of 34,000 transactions, and about 41,000 fill one. That bounds the rate near 270,000. The engine and execution threads each take 2.6 µs per transaction, where the aim is 1.7; both profiles are flat.

| Experiment, single runs | Offered | p50 / p99 | Verdict |
|---|---|---|---|
| Each validator proposes two blocks in a row | 250,000 | 524 / 864 | **The most promising.** Not kept: the thresholds for absence and complaints assume one turn, and a frozen proposer would fail consecutive heights |
| Four in a row | 250,000 | 561 / 1,057 | Smaller blocks cost more CPU time |
| Execution above the signature threads in priority | 250,000 | 750 / 1,622 against 762 / 1,638 | No gain |
| One execution helper instead of three | 250,000 | 766 / 1,884 | Worse |
| No fragment broadcast | 230,000 | 512 / 827 against 518 / 856 | Within the noise |

The pool is still on the engine thread, and selection, validation and the fee check still wait for a whole block. The pool is over half of that thread's profile, so a thread of its own would shorten no step of the chain above.
It would take a pool that is sharded by signer, and blocks that are announced in parts.

## The steps between two proposals

A profile does not show which work the next proposal waits for, so a temporary build logged the time of each step. These are ms per block of 12,000 to 15,000 transactions, over three alternating runs
of two six-core validators. The host had IFMA and was overloaded, so they include waits for a core.

| Step | Unchanged | With both changes below |
|---|---|---|
| The link | 52-54 | 53-55 |
| Lookup of the parent's short IDs | 2.5-2.8 | 3.1-4.2 |
| From there until its validation starts | 4.4-10.3 | 8.9-27.8 |
| Validation | 1.6-2.4 | 2.1-2.5 |
| Selection | 8.2-9.4 | 10.3-12.7 |
| **Fee check** | 11.9-14.5 | 9.8-12.3 |
| Encoding, the vote log and hand-offs between threads | 9.4-17.4 | 13.7-16.7 |

Two changes address the largest step. They are reverted, because the simulator has not run on them, and were measured only together.

- `dfc14be4` divides the fee check of a large draft into four parts on helper threads. Each part treats the earlier ones as ancestors.
- `b5eedaf1` moves the selection to the next event. Actions leave only when an event ends, so a late parent's prevote, execution and debit sums otherwise wait for the selection of its child.

On the idle host, with four validators of seven cores, in alternating runs at 250,000 tx/s:

| | `56992fdc` | With both |
|---|---|---|
| p50 / p99 | 696 / 1,401, 680 / 1,442; one run refused 23%, with 467 / 934 of the accepted | 643 / 1,073, 594 / 946, 651 / 1,319; none refused |
| Mean block, in the runs without refusals | 34,300-36,000 | 30,600-32,200 |
| Peak RSS after 10 s, GB | 2.1-2.3 | 2.2-2.3 |

**They are not merged,** and do not reach the target. The tests of `exchange`, `workers` and `engine` pass. The simulator was not run, and no test was added for the boundaries between parts.

## Floods, crashes and one ingress

Single runs of `56992fdc` on the idle host, with four validators of seven cores:

| Load | Result |
|---|---|
| 210,000 tx/s | None refused; 473 / 799, so this run misses 750 |
| 120,000 tx/s with `--submit-to=0` | None refused; 385 / 569 |
| A flood of 630,000 tx/s from one client, for 10 s | Goodput 139% of 210,000. None of the other clients' 200,000 was refused, and their p99 was 811. The report had no finite value for the slowest answer, so the limit of 1 s is not shown to hold |
| `--crash` | None of 500,802 refused; p99 of cancels 467, of reads 94 |

Single runs of `bc8114c7` on a busy host with IFMA:

| Load | Result |
|---|---|
| `--crash`, four validators of three cores | 24% refused, cancels too; p99 of reads 561 |
| 100,000 tx/s of gossip, two validators of six cores | 13.2 µs per transaction, against the roofline's 11.3: signatures at least 4.7, execution with its helpers 4.0, engine 1.7, bulk network 1.2. With two validators nothing is relayed, so this does not replace the 16.9 |
| The same at 20,000 tx/s, with the AVX2 verifier | 8.5 µs per signature; peak RSS 0.97 GB |

## Sweeps

With `--crash`, whose two orders each sweep 50,000, the longest commit gap on seven cores was 143 ms (one run). On two cores `predict` gives 303 ms at the default interval, and 431 at the 170 ms of `commit-gap-at-sweep`, which stays open.
The profile of a sweep is flat, with about half of the time in the roots and the writes.
