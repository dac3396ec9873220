# Mempool: indexes, shares and replay set

## Problem

The pool holds a million transactions and the replay set 2.4 million nonces, on the engine's only thread. Any step in
proportion to either, such as a table resize or an expiry scan, delays a vote.

## Design

Alternatives in this section were rejected by reasoning, not measured.

- **Indexes** have 256 shards and store a keyed 32-bit fingerprint with a slot. A resize moves 1/256 of the entries and
  reads no transaction. The prefix index also serves lookups by ID, which saves one table.
- **Expiry** is an ordered index, drained by at most 4,096 per commit and 2 per insertion. Accounts whose first
  transaction is not yet valid are in a separate lane that selection does not visit.
- **Replay records** are 16 bytes: 96 bits of the nonce key and a 32-bit expiry relative to the shard. Lookups compare
  the expiry, so collection cannot change a verdict. A shard is rebuilt when it is full, and one more per commit. Time
  buckets would need a probe per bucket or a second copy of each key.
- **Shares** are multiples of the free space. A few senders can always fill fixed shares; with these, each further
  flooder gets less and space remains. Nothing is evicted, because an acknowledged transaction should commit.
- **One queue per account,** not per account and origin: it keeps the required order and makes the account the unit of
  fairness. The cost is that a post-dated transaction holds back its account.
- **Priority** is inherited by the account, or a cancel behind the sender's own taker would wait through an overload.
  So a sender can move its takers ahead of other takers by adding a cancel. It gains no extra turns.

## Measurements

`cargo bench -p jonquil-mempool`: blocks of 8,000 new transactions, a million pending from distinct accounts, 2.4
million nonces. The 32-core machine was shared, at a load average near 40, so these are noisy upper bounds. Times in ms.

| Commit removes | Insert | Select | `visit_candidates` | Check | Commit | Commit, both run side by side |
|---|---|---|---|---|---|---|
| One transaction at a time | 13.3 | 1.5 | 1.8 | 1.5 | 13.9 | 14.6 |
| One index at a time (chosen) | 15.5 | 0.9 | 1.3 | 1.4 | 12.6 | 11.2 |

Select, `visit_candidates` and check are the same code in both rows, which shows the noise. Separate passes gained 9%
and 23% in the two comparisons. Insert and commit, at about 1.5 µs per transaction each, were cache misses in five
indexes. `throughput.md` records how the indexes and the expiry changed.

## What failed

Accounts were first deferred by the committed block time alone. Before the first commit and after a stall that
deferred every account, and they returned in order of `valid_from`, ignoring priority. A fairness test caught it. The
local clock now also counts, for scheduling only.

## Two versions of one nonce

With a million pending and lookalikes, the propose-to-commit p99 at 100 validators was 1.5 times that of an empty pool. I
expected cache misses or ambiguous short IDs. The cause was the filler's other product, one payload with two signatures:
each validator kept the version that it saw first and dropped the other unverified, so most blocks needed a repair from the
proposer's region. Any client can do that with ten transactions per second.

The pool now verifies the other version and keeps it for reconstruction only, up to 128 KiB per origin. Four validators with
emulated regions, a 400 ms interval and 5,000 tx/s, one run of 20 s per cell, at a load average of 37 to 55:

| Propose-to-commit p50 / p99, ms (repaired transactions) | Empty pool | A million pending | With lookalikes and pairs |
|---|---|---|---|
| Before | 186 / 222 (0) | 191 / 329 (6) | 287 / 429 (184) |
| After | 198 / 262 (0) | 189 / 226 (0) | 180 / 219 (0) |

The middle column followed the last one, so its first blocks still had pairs. The filler's closed connection was
reproduced only by stopping a validator before `--lookalikes` had ended; its error now names the endpoint and the counts.

## No extra age after repairs

When a third of a group had repaired an origin's transactions, the proposer waited up to 100 ms longer for that origin, decaying
by 1 ms per second. That traded one repair for a delay of every transaction of the origin. Runs with 100 validators were
better with the limit at 0, so the mechanism and its defence against false requests were deleted.
