# Client sessions on validators

## Problem

A signer's order was promised but not signed. The pool reconstructed it with chain sums, with a record of the removals that had passed unpaid
transactions, by keeping and resuming unpayable predecessors, and by giving matured post-dated transactions their signer's turn. A pool that had
lost a transaction still could not know it, so seven known issues remained there, and a Byzantine proposer could reorder anything.

A version 2 transaction now signs `after`, and is valid only where `after <= floor < valid_from`. A lost predecessor then costs time and never order, so
those four mechanisms are deleted. The rule stands once, in `Transaction::compare_with_floor`.

The pool did not shrink, as had been estimated: its source grew by about 250 lines. It had to learn what replaces them: several entries per key, gaps, and skips.

## Decisions

Only the chosen options were built, except where a figure says otherwise.

**The floor is the replay record.** The set already kept the greatest expiry per key, and a session's expiry is `valid_from + 120 s`. Undecided blocks keep the
same map, so a branch's floor is a maximum. The snapshot restore had its own copy of "the expiry is `expires_at`". With that, a restored node would
have rejected valid successors of any transaction whose window had ended.

**An ordered map only for sessions with several entries.** A commit must evict everything up to the new floor, including abandoned transactions that no link leads to.

| Option | Why not |
|---|---|
| Hash by position, and evict lazily | A superseded transfer would keep its reservation and credit |
| A linked list per session | A shuffled backlog costs quadratic time |
| One B-tree for all entries | Every transaction would pay for its depth, and lose the prefetched lookup |

**Only a session's first entry is examined for a gap.** Marking all successors as blocked costs the whole backlog at each unpaid transaction, and again
at each skip. Polling would visit a million post-dated entries. Every gap reaches the front, so one timer per session suffices. It runs on block time, so a
stall evicts nothing. A gap deep in a backlog is noticed later than 2 s, while paid transactions commit before it.

**The successor selects its skip.** A skip has no turn, and no credit decision, of its own. Receivers of gossip do not check that the two are adjacent: a batch can end between them, and
the filter of known transactions removes a pending successor. A skip without a successor counts as a gap instead, and fails the fee audit. A current skip before a post-dated
successor becomes post-dated, or it would hold its origin's share of the admission window for 120 s.

**The fee check does not execute blocked successors.** If it removed them afterwards, each removal could leave another payer without funds, and a
cascade of three would force [the fallback](bug-unpaid-cascade-starves-cancels.md) in every block. The check takes the `after` of a session's first transaction in the draft as the floor. That
is a lower bound, so the worker needs no replay set.

**Resends are gossiped again after 2 s.** Order creates head-of-line blocking. If a deposit arrives while the pools evict an unpaid transaction, only
some keep it. They answer each resend with `AlreadyPending`, and the session would wait for their turn: up to 8 s among 100 validators.

**Omissions.** A signer that withholds one predecessor could make every honest proposer appear to omit its backlog. A sampled transaction now counts from the
latest arrival in its session's prefix of the block, and each commit passes on the height up to which the next entry was blocked. A height, and not a time,
because the 150 ms of tolerance exceed the block interval.

## What failed

- A skip first used its signer's turn, so in a full block the cancel behind it lost its priority.
- The pass for the 16 reserved matured transactions consumed those whose predecessor was still to be selected from a queue, which delayed them by a block. The randomized test found it.
- Passing over blocked matured transactions had no bound. They leave only at a commit, so a million, at 0.57 µs each, could have made every proposal late. The limit is now 16,384 per pass.
- A new skip gossiped its pending successor again and refunded that one's credit. Skips with a decreasing `after` replace each other, so before a successor of 8 kB they gossiped
  3,813 units of work for a credit of 500. Each copy now takes credit. A limit on replacements was rejected: an honest client lowers `after` whenever it abandons another predecessor, and a refusal would block its cancel.

## Cost

The machine was shared, with a load average of 50 to 90 on 32 cores, so only ratios mean anything. `cargo bench -p jonquil-mempool --bench life_cycle`, in ns per transaction on a voter:

| Build | Version 1 | Version 2 | Its insertion | Its removal |
|---|---|---|---|---|
| Before sessions | 2,362 and 2,467 | | | |
| First build | 2,476 and 2,255 | 3,704 | 1,053 | 813 |
| With exact lookups, prefetching, and no review of an unchanged first entry | 2,524 and 2,507 | 3,558 and 3,367 | 928 and 874 | 658 and 648 |

The first and last rows alternated; the three changes of the last were not timed separately. Version 2 costs the pool about 40% more. [The cause](client-sessions-cost.md) is that the map of
sessions with several entries cannot be prefetched. A selection took 532 and 546 ns against 372 and 354.

`--bench session_backlog`, first build, medians of seven, for one session in blocks of 500:

| Backlog | Insertion to commit, per transaction | One selection behind a gap | The same if post-dated | Without the limit |
|---|---|---|---|---|
| 1,000 | 1.1 and 1.4 µs | 0.15 ms | 0.4 ms | 0.3 ms |
| 10,000 | 1.8 and 1.4 µs | 1.7 ms | 5.3 ms | 5.3 ms |
| 100,000 | 1.4 and 1.5 µs | 17 ms | 9.6 ms | 57 ms |

A selection still passes over blocked current entries, so that another session of their signer waits for nothing. The admission window bounds their number, and the timer their age.

## Tests

`random_sessions_agree_with_the_reference_rule` compares the pool with a reference that reads the whole chain. Its 60 seeds have 185 valid and 4,296 invalid arbitrary blocks, 308 selected
skips, 757 gap timeouts and 245 restarts. Each of five mutations fails it: validity or selection without the undecided ancestors, a record that ends at `expires_at`, a skip selected whatever its
`after`, and no timer after an eviction.

Four scenarios ran once per version, concurrently, on four validators with `--fee 1 --rate 1000 --ignore-speed`, before the fee check stopped executing blocked successors. None had a violation.
The cells have the confirmed transactions of 30,000, and the p50 / p99 in ms.

| Scenario | Version 1 | Version 2 |
|---|---|---|
| `gossip-lag` | 30,000; 342 / 514 | 30,000; 360 / 545 |
| `failed-rounds` | 30,000; 352 / 934 | 30,000; 373 / 954 |
| `disk-rollback` | 30,000; 369 / 1,204 | 30,000; 406 / 1,212 |
| `restart-all` | 29,784; 303 / 733 | 29,711; 311 / 1,221 |

## Open

- Current successors of a matured backlog [hold their node's credit](bug-matured-backlog-holds-admission-credit.md).
- Blocked successors hold credit for 2 s and pay nothing, and a signer can replace a pending transaction repeatedly with a lower `after`. Both are forms of [the free flood](bug-free-post-dated-flood.md).
- Fixed after a reading of the code: the replay set compared 96 bits of a key, and undecided blocks 128. A signer that found a collision, in about 2^48 hashes, got a verdict that depended on whether an ancestor had committed. `NonceKey` itself now has 96 bits, so the two cannot differ.
