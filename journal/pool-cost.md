# The pool's CPU time per gossiped transaction

## Problem

With 100 two-core validators at 20,000 transactions per second, the machines were short of CPU, and the engine
thread took 0.16 cores: 8 µs per transaction. Its profile was flat: no function of the pool exceeded 0.5% of the
process, and together they were about a third of the thread. The kernel (context switches and interrupts) was at
least another fifth. The aim was to halve the thread. That was missed, and the pool alone cannot achieve it.

## Measurement

`cargo bench -p jonquil-mempool --bench life_cycle` makes the engine's calls for a validator that does not propose:
batches of 6 from 100 origins, blocks of 1,200, five undecided ancestors, 720,000 committed nonces, and caches that
are evicted before each stage.

On an idle machine with the release profile, five alternating runs gave 1,939 ns per transaction (1,797 to 2,111)
before these changes and 1,263 ns (1,211 to 1,532) after them: 35% less. The whole thread was not measured again.

The table has the medians of 3 to 6 runs, in nanoseconds per transaction, without link-time optimization. The
versions ran side by side on an overloaded machine, and runs of one version differ by up to 25%, so only the two bold
gains are clear of the noise. Each row compares a change with its predecessor.

| Change | Stage | Before | After |
|---|---|---|---|
| `CheckedBlock` carries the work, so validation decodes a payload once | check | 459 | 387 |
| **Account queues and priorities are built on demand** | insert + remove | 2,089 | 1,161 |
| **Held gossip is filtered again only after a commit** (assumed for a quarter of the batches) | start_job | 368 | 166 |
| One hash of a nonce serves all ancestors | check | 353 | 360 |
| The expiry index is built on demand | insert + remove | 1,182 | 1,087 |
| One insertion pass per signature job, and no vector of verdicts | insert | 843 | 760 |
| All | total | 3,712 | 2,446 |

Not measured, because the benchmark has no selection and no gossip layer: selection no longer decodes the
transactions of undecided ancestors, the hash of a batch allocates nothing, and the search for a new batch digest
reads 512 bytes of tags instead of 2 KiB of digests.

## Building the queues on demand

A validator proposes one block in 100, and only selection reads the account queues, the lanes and the priority. An
arrival now enters only the two indexes and a `DeferredList`. It moves to its queue and the expiry index when:

- the validator selects, or is an upcoming proposer (512 per event, so that the selection is not delayed);
- the pool is so full that one account could exceed its share, which needs the exact weights;
- the committed time reaches a lower bound on the expiry of the deferred entries;
- a later arrival finds it 1 s old, or 32,768 positions back.

Admission and expiry decide as before. One thing differs: the commit of a deferred transaction does not use up its
account's turn, so accounts with only such transactions are served in the order of their oldest pending one. That
matters only if more accounts wait than a block holds, and the age limit confines it to the first second of a backlog.

Skipping the queues only for the transactions of undecided blocks was rejected without a trial: gossip normally
arrives before its block, so the work would already be done.

## What failed or was not tried

- Prefetching a whole gossip message or job into the second-level cache, ahead of the existing passes: hold went
  from 473 to 529 and insert from 853 to 822. It was dropped. The guess was that batches of five overlap too few
  misses, but the samples are on the prefetch instructions for the replay set themselves, which suggests that
  page-table walks are the limit.
- The replay set (about 25 MB) is still accessed four times per transaction, at roughly 100 ns each. If unverified
  transactions were in the nonce index, so that a commit removed them, insertion could skip its lookup.
- A table of payload layouts would compute the cost without Borsh, but it would state the encoding twice, in a rule
  of block validity. Two of the four decodings per transaction remain.

## At 40,000 transactions per second

With a threefold burst each second, the same machines spent 3.5 µs of the engine thread and 1.0 µs of the network thread
on a transaction. Selection took 9 ms (p99 47) of each block's critical path, because it enqueued and passed over the more
than 10,000 transactions of the undecided ancestors.

The benchmark now has batches of 16, blocks of 3,200, a decoding stage and a proposer. The first four rows still have the
earlier sizes. Nanoseconds per transaction, with thin link-time optimization; one or two runs of each version, side by side
on an overloaded machine, where unchanged stages differ by up to 10%. Each row compares a change with its predecessor.

| Change | Stage | Before | After |
|---|---|---|---|
| An upcoming proposer takes undecided blocks out of its queues, between events | select | 2,530 | 603 |
| | prepare + remove | 1,020 | 1,044 |
| Accessors are inlined, and passes that read no payload do not prefetch it (within the noise) | reconstruct to remove | 980 | 907 |
| Unverified gossip shares the prefix index | hold + insert | 1,220 | 1,152 |
| Insertion skips the replay set unless a block committed during the signature job | insert | 542 | 431 |
| IDs and nonce keys are hashed in SIMD lanes | decode | 885 | 808 |
| A Bloom filter precedes each undecided block's nonces | check | 383 | 278 |
| | select | 713 | 588 |
| The cost is computed on enqueuing | select | 588 | 494 |

All changes together, on an idle machine without AVX-512 IFMA, as medians and ranges of three alternating runs:

| Nanoseconds per transaction | Before | After |
|---|---|---|
| Selection and `Block::new` | 1,247 (1,216 to 1,253) | 210 (207 to 244) |
| The proposer's preparation | 293 (290 to 317) | 524 (511 to 656) |
| A voter's stages, without decoding | 1,316 (1,212 to 1,342) | 1,059 (1,058 to 1,083) |

The filter helps because `hashbrown` compares 7 bits of about 12 occupied cells, so one failing lookup in ten reads a cold
entry, and each transaction is looked up in five ancestors.

Only upcoming proposers withdraw undecided transactions, because it costs each a lookup. Selection itself withdraws nothing,
since skipping an entry is cheaper than dequeuing it. It only puts back the entries of blocks that are not its ancestors.

Dropped:

- Prefetching the stale batches of a job together: start_job went from 169 to 172.
- Prefetching all accounts before the traversal of the lanes: select stayed at 588.
- Completing a transaction in a staging buffer, so that its allocation needs no atomic operation: decode went from 884 to 958,
  and to 1,038 with a reused buffer. I had blamed the atomic operations, but the largest entry is `mimalloc` reading its free
  list in cold memory.

Not tried: taking a pending nonce as proof that it is not in the replay set. It would save about 100 ns of the check, but the
pool compares 128 bits and the replay set 96, so a collision would make validity depend on the pool.

## Above 100,000 transactions per second

Four validators with seven cores each, a fee, client sessions and the built-in workload, on an EPYC without AVX-512 IFMA. At 100,000 transactions
per second the engine thread of the validator with 40% of the submissions took 5.9 µs for each. The aim is 1.7. With four validators, each is nearly
always an upcoming proposer. The microbenchmark had hidden most of the cost, because there no other core has allocated or read the transactions.

| Option | Verdict |
|---|---|
| The pool and admission on their own thread | Not built. They were about four fifths of the profile, so the new thread would have saturated almost as early, and the process would have saved nothing |
| A pool that indexes only batches | Not built. Admission needs exact answers on nonces, positions and gaps, gossip included, and a block orders by priority across batches |
| **The same rules, with fewer cache misses** | Below |

The table has µs per confirmed transaction, from the shares of one profile each. The second profile is of an overload on a busier host. The changes were
measured together, so each row is only the stage on which one acts.

| Change | Stage | Before | After |
|---|---|---|---|
| A selection links the deferred entries into temporary queues, so only a backlog enters the account queues and the expiry index | Preparation and selection | 1.01 | 0.34 |
| The check of a block leaves one record per session, from which its commit is applied. An entry has copies of what removal reads | Removal | 0.63 | 0.26 |
| One prefetchable cell per nonce key, with the highest `valid_from`; slots in cyclic order; a prefetchable table of reservations | Insertion | 0.95 | 0.49 |
| Cost, priority and the removal flag are computed by the decoding thread | Check of a block | 0.22 | 0.13 |
| The refund of credit prefetches, and reads no transaction | Refund | 0.38 | 0.06 |

At 120,000 transactions per second, in three alternating runs, the thread went from 6.1, 6.0 and 6.2 µs to 3.6, 3.6 and 3.4. A validator without
submissions takes 2.1 (one run). **The aim is missed**, and the time from a slot to its prevote still grows with the block: selection, the fee check
(about 0.7 µs), reconstruction and the check are not incremental. The remaining profile is flat.

Latency did not improve on that host, whose virtual cores waited for 2 to 4 physical ones: the p99 was 856 to 1,147 ms before, with up to 28% refused, and 881 to 1,343 after,
with none. Signatures took 2.5 of its 4.5 busy cores, and in each burst their threads displaced execution, which has a lower priority.

The pool's random tests found two mistakes in the first version. Withdrawing by session also withdrew superseded entries, which then could not expire. And
if more accounts wait than a block holds, commits must use up their turns, so a selection that does not reach every account now enqueues the deferred entries.

### Limits

Those runs also had six gossip jobs and threads instead of four. They showed no gain and more waiting for cores, so that was dropped. They had an initial admission
rate of 274,500 instead of 139,500. Of 200,000 offered, it confirmed 113,000 instead of 75,000, but with a p99 of 1,958 ms instead of 971. A core above the fourth
therefore counts half without IFMA. The runs below have that compromise, but none is an overload.

By calculation, blocks of 80 ms hold 510,000 built-in transactions per second, at a mean cost of 1.6. Ten cores with IFMA admit 409,500 from the start, and fewer
reach it by slow start.

### The whole validator

Single runs of 10 s with `scripts/benchmark-pinned --cores 7 --fee 1 --presign`, on a quiet host without IFMA. They include the fair queue, the typed ledger and datagrams.

| Offered per second | Refused | p50 / p99, ms | Cores | Engine, µs | Peak RSS, MB |
|---|---|---|---|---|---|
| 140,000 | 0 | 436 / 680 | 4.8 | 2.9 | 1,847 |
| 160,000 | 0 | 459 / 705 | 5.4 | 2.9 | 1,828 |
| 165,000 | 2.5% | 514 / 942 | 5.3 | 3.0 | 1,918 |
| 170,000 | 0 | 514 / 881 | 5.4 | 2.8 | 1,971 |
| 180,000 | 0 | 582 / 1,008 | 5.7 | 2.8 | 2,012 |

Before all of these changes, such a host refused 2.9% of 100,000, with 451 / 766 ms. Signatures now take 60% of the CPU time, and threads wait for cores.
A gossiped transaction at 100,000 per second costs 25.9 µs: signatures 17.0, execution with its helpers 4.1, the engine 1.8 and the bulk network 1.2. The roofline
is 11.3 µs with IFMA, of which 5.2 are not signatures; here that part is 8.9. No host with IFMA was measured.
