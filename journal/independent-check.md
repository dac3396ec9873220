# Independent check

## Problem

The simulator, the scenarios and `jonquil check` judge the node with the project's own types and client, so they share
its assumptions. They also look only at proven answers. `checks/` is a check written apart from that code: Python, JSON-RPC only, with
its own signing, certificate and proof verification, and balance model.

## Promises checked

| Source | Promise | Check |
|---|---|---|
| Guarantees 1 | Confirmed only with a certificate and a proof; never lost; at most once; inside its window | `check_proofs`, `check_durability`, `check_uniqueness` |
| Guarantees 2 | One block and one result per height; balances and receipts follow from the order | `check_agreement`, `check_balances` |
| Guarantees 3 | No answer below `minHeight` | `check_reads` |
| Guarantees 4 | `ChainStalled` in 3 s, no commit without a quorum, no fork | `check_stalls`, `check_agreement` |
| `rpc.md` | `pending`, `expired` and `unknown` mean what the table says; a resend is safe; the index may be deleted | `check_statuses`, `check_durability` |
| `protocol.md` | A node with an old or empty disk catches up before it answers, and never signs twice; recovery needs no operator | `check_restarts`, `check_evidence`, `check_expectations` |
| `storage.md` | Damage costs only time; a failed write stops the node with its cause; retention frees the disk; pruned peers serve snapshots; evidence is stored | `check_expectations` |

Not checked here: power loss (SIGKILL keeps the page cache), ENOSPC itself (a file size limit gives EFBIG),
the limits on input, more than `f` liars, and speed. An honest double vote is seen only if a node stores it.

## Result

The last of six runs, on a debug build with both fixes below, on a shared 32-core machine: 3 min 3 s, no violation. The
load was 2,000 tx/s per cluster; `retention` has 4,000 and then 1,000.

| Scenario | Calls | Blocks | Transactions | Confirmations verified | Balances verified | Stalls |
|---|---|---|---|---|---|---|
| `outages` | 29,530 | 222 | 112,758 | 7,571 | 5,619 | 4 |
| `disks` | 12,434 | 168 | 73,344 | 3,786 | 2,234 | 1 |
| `liars` | 34,852 | 345 | 182,512 | 11,337 | 7,340 | 1 |
| `retention` | 42,309 | 765 | 191,021 | 12,117 | 8,105 | 0 |

Each record was falsified in 16 ways, and all were reported. The block log shrank from 45.3 to 39.2 MB under load. All
84 stored pairs of conflicting votes survived a restart. No run showed a fork, a lost or repeated transaction, a wrong
balance or a stale read.

## Bugs found

**A committed transaction was reported as `expired`.** A node accepted it, was paused for two minutes, and restored a
snapshot. It never saw the block, so its tracker expired the transaction. The library does not trust that status, but
a plain RPC client that signed again would have paid twice. A gap in the block feed now makes what was pending `unknown`.
Reproduced by `--scenario retention` (3 wrong answers) and
`a_transaction_in_a_block_that_a_snapshot_skipped_is_neither_pending_nor_expired`.

**One damaged frame stopped the transaction index for good.** A start does not read old receipts, so the node ran, but the
index retried that block forever. Lookups of later stored blocks got `NodeBehind`, and the expiry sweep, which waits for the
index, never ran. The inverted middle byte exposed it in one run of five; `--scenario disks` now damages receipts on purpose
(250 violations before the fix). The block is now skipped and retried. A lookup that finds nothing gets `InternalError`
meanwhile, which the check accepts only from nodes whose block log it damaged. The node does not fetch that block again.

**`retry: never` was described as the answer of every honest node.** A transaction that is refused for a pending rival
with its nonce often commits through another node. Only the documentation changed. The first version of
`check_statuses` reported these; `rpc.md` already allowed them, so it now requires that the node had passed the block.

**The documentation was not enough to write a client.** It lacked the envelope, the signed bytes, the chain ID, the header and
certificate layouts, and both proof encodings. They are now in `docs/formats.md`.

## What failed in the check itself

- The final reads confirmed transactions above the last archived block, which looked like losses. The archive now follows them.
- In one run the paused node died of SIGHUP, in the second in which the shell that had put the check in the background exited.
  It did not recur in the foreground.

## Review of two test changes

**A later prevote quorum for another block releases a lock: safe.** Suppose that B is decided in round `r`. More than `f` honest validators are
then locked on B, and every quorum contains one. Take the first quorum in time for another block in a round above `r`. One of
them prevoted in it, which needs an earlier such quorum: a contradiction. So a release proves that the lock protects no
decision. The release is not persisted, and a restart errs toward the lock.

The simulator's lock check was relaxed by exactly that rule: the quorum may be for any one rival block, but not for nil or the
locked block, and not from the lock's round or before. It still reports `no-lock-rule`. Three mutants of the rule (any
round, the same block, nil) each fail `tests/rounds.rs`; the nil case was added for this.

**Counting the bodies that a start reads as durable: correct, but it left a gap.** `BlockLog::open` copies and fsyncs them, so the old
alarm was false. But the check now trusted that fsync. With it removed, 5 of 1,000 seeds failed. Each start of an undamaged node
must now also find its locked body: 32 of 1,000 seeds fail with the defect, and none without.

## Repeat on `c270434`

All 12 checks passed in all four scenarios. The run still failed, because one of its 64 falsified records went unreported:
the changed amount belonged to a transfer to its own sender, which changes no balance. That falsification now takes a
transfer between two accounts. Judged again, the same four records report all 64.

A new run on `458eef8`, after the last fixes, passed all 48 checks and reported all 64 falsified records.

## Followers, streams, the exchange and set changes

**Options.** Comparing nodes with each other cannot show an omission that they all share, and replaying the load's orders would
need every body. So the genesis gets two markets that only the check's three traders use, and a Python model of `docs/exchange.md`
replays their transactions in block order. It gives the exact bytes of each receipt and of each market's events, and each account's
history. A stream or a page must equal them, so a gap, a duplicate and an addition are one comparison.

| Source | Promise | Check |
|---|---|---|
| `streams.md` | No gap, duplicate or uncommitted data across failover and resume; a snapshot is the book | `check_streams`, `check_proofs` |
| `streams.md` | A cursor works on any node; history and status survive SIGKILL | `check_history`, `check_statuses` |
| `followers.md` | The same reads, confirmations and refusals as a validator; no read before it has caught up | All checks, on followers |
| `exchange.md` | Both batch modes; a revoked grant fails, also after a new one; a trade key moves no funds | `check_batches`, `check_trade_keys`, `check_balances` |
| `validators.md` | A change needs a quorum of its set and survives crashes; the retired set alone commits and accepts nothing | `check_validator_sets`, `check_proofs`, `check_stalls` |
| `operations.md` | Nothing commits above the halt height; rebuilt vote logs neither fork nor sign twice; a damaged block is repaired | `check_expectations`, `check_agreement`, `check_evidence`, `check_durability` |
| `protocol.md` | Only a faulty peer is quarantined | `check_quarantines` |

Not checked here: lying upstreams, liars during a change, fees, work limits and `recover prune`. Nodes refuse a trade key's transfer
at admission, so only `reference_model.rs` executes one.

### Bugs found

**A follower reported a committed transaction as `pending`.** It happened to 16 resends in one run of `followers`. Any upstream that
lagged or did not answer counted as an acceptance, and only refusals were looked up. The follower now looks up each accepted ID in its
index, and refuses an expired transaction itself, which could otherwise have become `expired` after its block was deleted. The lookup
runs on the RPC thread, because the queue of disk reads would put every submission behind history pages. With two followers at
20,000 tx/s, in three alternating runs on a busy machine, the median time to `pending` was 15.8, 16.6 and 23.4 ms before and 16.9, 16.6
and 31.4 ms after; its p99 was 39, 46 and 188 ms before and 55, 53 and 225 ms after. The builds also differ in other commits.

**A node quarantined an honest peer after a set change.** With an empty disk it verified a message of epoch 3 under epoch 0, and the
change proofs followed in the same batch. The failure was labelled with the epoch at the end of the batch, so it looked like a forgery.
`check_quarantines` saw it in its first run of `changes`.

**`read-load` always reported 0 slow subscribers**, because no node had that counter.

### What failed in the check itself

- It expected receipts from `earliestHeight` on. A restored node lacks those up to its snapshot, as documented; only they are now excused.
- A replay had the 3 s timeout of a live stream, which 5 of 50 replays exceeded at a load average of 200. It now has 30 s.
- The quarantine would have ended all but the first behaviour of `liars` without any failure. It is off there until a last step.

### Review of the test changes since `9cedfe8`

| Change | Finding | Now |
|---|---|---|
| Gossip frame bounds, from 450 and 800 to 600 and 950 | Wider than the measured 466 and 849 need | 490 and 880 |
| The slow subscriber test was replaced | The new one has no unread responses | Both exist |
| Bit flips also select `validators.dat` | Before a change it has no proof, yet the node counted as damaged | Selected only after a change |
| `458eef8`, the lost locked body | Narrower than before, but it excused the last height of the history, which no certificate shows a quorum to have committed | Only lower heights; 1,500 seeds with 359 restores pass |
| The lock check takes the quorum of the height | A missing set gave a quorum of 0, which accepts anything | It panics |
| New gossip messages | Lying relays cover them, but the flood lacked `Reply` | Added |

The other changes follow renamed interfaces or add cases. The simulator imports change proofs for a node, as an operator would, only when
no lagging node has a link to a peer in a later epoch.

### Result

A release build with the first two fixes, on a shared 32-core machine: all 19 checks passed in all seven scenarios, and all 283 falsified
records were reported.

| Scenario | Calls and notifications | Blocks | Transactions | Receipts verified | Stalls |
|---|---|---|---|---|---|
| `outages` | 60,845 | 319 | 113,242 | 32,290 | 4 |
| `disks` | 29,223 | 234 | 77,839 | 16,580 | 1 |
| `liars` | 74,019 | 477 | 187,200 | 49,095 | 1 |
| `retention` | 77,122 | 872 | 191,848 | 30,116 | 0 |
| `followers` | 51,171 | 398 | 127,793 | 26,637 | 3 |
| `changes` | 27,015 | 256 | 92,203 | 7,361 | 1 |
| `recovery` | 24,360 | 211 | 54,722 | 11,887 | 1 |

`check_network.py` on 2 cores gave its verdict 7 s after 90 s of 20,000 tx/s on 7 local validators (1.8 million IDs), and 14 s after 60 s of
1,500 tx/s on 100 (39 blocks on an overloaded machine).

### Review of the later test changes

| Change | Finding | Now |
|---|---|---|
| A restored node may answer `HistoryPruned` | The bound was the chain's height after the restore, above the snapshot | Rounded down to a checkpoint height |
| The replay timeout, from 3 s to 30 s | No promise depends on it. An incomplete replay still fails, and live streams keep 3 s | Unchanged |
| The busy-region test doubled its load | As strict for four lanes, but nothing covered the step from one lane to two | Both loads, with limits of 67% and 40% of a tick (measured 55% and 34%) |

`a_transaction_in_a_block_that_a_snapshot_skipped_is_neither_pending_nor_expired` failed once under load, and its output was not kept. It
passed 790 runs on crowded cores. Stopping the process for 2.2 s failed 139 of 300 runs: in 133 the client timed out in a
read that the node holds for 0.5 s, and in 6 the 2 s validity window ended before the commit. None had a wrong status. The test now has 30 s timeouts, moves the
block time instead of sleeping, and a later block proves that the expiry sweep has run. It passed all 300 such runs.

## At 100 validators

`check_network.py` ran beside 20,000 tx/s for 90 s on `4cadf5e`, while 11 validators lied, 4 lost power, 7 were killed, 7 paused
and 4 cut off. It made 16,274 calls and read 364 blocks. All 14 verdicts passed, and all 18 mutations were reported.

## Account links

**Options.** The model alone shows that a node omits nothing, but not that a client could tell. A client's rules alone show that the links are
consistent, but not that they cover the right transactions. So both judge every page and notification, and each falsified omission must
fail both. The verifier was written from `docs/formats.md` before the Rust source was read.

| Source | Promise | Check |
|---|---|---|
| `formats.md` | Each link, `is_last` and head is that of the account's entries, also in confirmations and `getAccount` | `check_links`; `check_streams` for `traders` |
| `formats.md`, `streams.md` | The listed rules reveal any omitted, repeated or foreign entry of a page, a stream or the fills | `check_omissions` and its falsifications |
| `streams.md` | History needs no index; a cursor works on any node; a node refuses only a page that it lacks | `check_history` |
| `streams.md` | A replay from any stored height is complete, with or without the index, and after the index is turned on or off | `check_streams`, `check_expectations`, `check_link_coverage` |
| `rpc.md` | A node without the block answers `HistoryPruned`, never `unknown` | `check_statuses` |

Not checked here: links on a chain with a fee, the `validFrom` of `getTransaction`, and the Python package, which wraps the Rust client.

### Bugs found

The scenarios found none. These came from reading the change, and the first two have a test that failed before the fix.

**The index made some replays slower than no index.** It lists every block that names an account: a maker's fills, which are not in its
history; its own orders, which are not fills; and anyone's failed transfers to it. A node with the index loaded all of those and never followed
a link backward. No proof exists for part of a gap, so the stream is silent meanwhile, and at the measured 7 to 9 ms per large block the
library would give up on a gap of about 2,000 blocks. Each such block now also costs one step backward from the head. For 100 failed transfers and
a payment, the node read 101 blocks, and now reads at most 3.

**A client with a trusted checkpoint could not read its newest payments.** One older entry failed the whole page, and the honest node was
suspended. The page now ends at the checkpoint.

**The documented rules let a stream repeat a height.** They did not require that a notification with entries is at the next height or above.
The library did. They also did not say that the sender of an invalid payload is the signer whatever the reason in the receipt: the first
verifier looked at the reason, which `insufficient_fee` hides.

**Not fixed.** A read asks at most `max_read_attempt_count` nodes, and `HistoryPruned` counts. So an archive behind four pruned endpoints is never
asked for an old page, although a stream reaches it. `docs/streams.md` says so.

### A rewriting proxy

`jonquil watch account`, `watch fills --account` and `query history` ran against a proxy that rewrote a real node's traffic: 17 ways for each stream
and 12 for pages. It dropped, repeated, delayed and flooded notifications, substituted foreign and old `idle` proofs and heads, changed the
address, `fromHeight`, the cursor and the limit, and sent false errors or nothing.

| Endpoints | Complete and exact | A correct prefix, then an error | Other |
|---|---|---|---|
| The proxy, then an honest node | 46 | 0 | 0 |
| Only the proxy | 22 | 23, within 41 s | 1 |

The other is an old first page for a new client, which is complete as of its height; `query history` warns if it is over 5 s old. A node that delayed
each notification by 3.5 s cost 26 to 27 s before the client had all entries: its allowance on an account stream is 16 s, not the 8 s that the docs gave.

### Review of the test changes since `c76a550`

| Change | Finding | Now |
|---|---|---|
| `limits.rs`, `extremes.rs` | The limits are still exact. "No root changes" now compares with a block of failed transactions by the same senders, so a link to an undone trade would fail it | Unchanged |
| `account_history.rs`, the rejections | They moved from a page with a cursor to a first page, which is verified on another path. A node that ignores the cursor was no longer tried | Both paths, and that case |
| `account_history.rs`, the pages | It no longer turned the index on across a restart, or opened a stored one | The replay test does, and so does `outages` |
| `streams.rs`, `validator_changes.rs`, `history.rs` | A moved test, a wait for the commit, and `HistoryPruned` instead of `unknown` | Unchanged |

The other changes follow renamed interfaces or add cases.

### Result

A release build of `7fc7265` on a shared 32-core machine, in 5 minutes: all 22 checks passed in all seven scenarios, and all 808 falsified records
were reported. An earlier run, before the two fixes, passed too.

| Scenario | Calls and notifications | Blocks | Transactions | Receipts verified | Stalls |
|---|---|---|---|---|---|
| `outages` | 58,328 | 391 | 130,583 | 40,940 | 4 |
| `disks` | 24,918 | 280 | 84,625 | 16,307 | 1 |
| `liars` | 71,115 | 520 | 212,387 | 59,849 | 1 |
| `retention` | 85,674 | 957 | 202,521 | 48,958 | 0 |
| `followers` | 50,180 | 446 | 133,126 | 32,561 | 3 |
| `changes` | 24,968 | 310 | 102,942 | 8,401 | 1 |
| `recovery` | 21,437 | 239 | 63,981 | 13,731 | 1 |

Before the fixes, `check_network.py` passed its 19 checks and reported its 83 falsified records on local validators without faults: 7 at 10,000 tx/s for
30 s, and 100 at 1,000 tx/s for 60 s. On the 100 its final reads took 21 s.

After the backfill and the revert of the standing limit, on `d4aba4e`, all seven scenarios passed their 22 checks again and reported all 808
falsified records. On separate machines, with 100 validators at 20,000 tx/s for 50 s and 33 of them faulty, `check_network.py` passed its 19 checks
on 10,936 calls, 275 blocks and 1,000,691 transactions, and reported its 83 falsified records. `jonquil check` passed on all four clients' histories.

## Streamed heights, early receipts, the padded vote log and parameter changes

A release build of `7971d90`, on 32 cores of which ten ran simulator seeds. The promises are the seven sections of `docs/guarantees.md`, whose tables
name the check of each. No run showed a fork, a lost or repeated transaction, a wrong balance or a stale read.

All 25 checks passed in all nine scenarios, which ran at once, and all 1,095 falsified records were reported. `check_upgrade.py` passed from `bd677d7`.

| Scenario | Calls and notifications | Blocks | Transactions | Receipts verified | Stalls |
|---|---|---|---|---|---|
| `outages` | 99,646 | 1,159 | 227,395 | 57,371 | 4 |
| `disks` | 93,427 | 1,833 | 272,635 | 47,681 | 1 |
| `liars` | 118,463 | 1,790 | 334,862 | 72,646 | 1 |
| `retention` | 93,887 | 1,998 | 251,428 | 47,671 | 0 |
| `followers` | 85,926 | 1,428 | 206,371 | 40,161 | 3 |
| `changes` | 50,520 | 1,517 | 185,279 | 11,219 | 1 |
| `parameters` | 34,752 | 761 | 154,602 | 18,003 | 0 |
| `recovery` | 41,861 | 655 | 129,025 | 21,121 | 1 |
| `replacements` | 50,393 | 1,290 | 248,978 | 25,941 | 1 |

Six of the nine reproductions of earlier faults passed beside that run, at a load average of up to 400. The other three gave no verdict: those of
the damaged index and of the rolling disk replacement reached their 115 s timeout, and that of the huge block could not send its burst
between two proposals. All three passed in a second run, on a less busy machine.

Ten `jonquil-chaos` scenarios passed at the first attempt, with their speed limits. `overload` ran once at each rate, and its default is now 200,000:

| `--rate` | Refused | Longest answer (limit 1,000 ms) | Longest gap | Peak memory | Result |
|---|---|---|---|---|---|
| 100,000 | 0 | | 186 ms | 1.68 GB | `fault_not_injected` |
| 200,000 | 2,176,694 | 972 ms | 261 ms | 2.20 GB | Passed, with almost no margin |
| 500,000 | 4,849,168 | 1,859 ms | 311 ms | 2.08 GB | **Missed the limit**; not fixed. The driver lacked CPU, and sent a third of the flood |

### New hypotheses

Each ran on four validators and two followers with a fee, at 2,000 tx/s, through the command line, JSON-RPC and the Python package. None was confirmed.

| Hypothesis | Test | Result |
|---|---|---|
| An early receipt of a discarded block becomes a confirmation | 24 clients, while two validators were paused and two nodes killed, 18 times | 4 of the 251 early roots that raw sockets saw did not commit. All 1,695 confirmations matched the chain, none of 16 refused payments committed, and the balances equal the payments and fees |
| Padding hides lost votes | Half the frames, or 4 KB from their middle, overwritten with padding | Both were detected as rollbacks. No node has evidence of a double vote |
| Damaged padding stops a node | Padding removed, zeroed or with garbage; a torn last frame | The node voted again each time |
| A restored node keeps the genesis parameters | Fee 3, 7 and 2 with intervals of 80, 200 and 50 ms, each changed while a validator and a follower were down | Both restored a snapshot, served the new values and charged the new fee. The measured intervals were 200 and 85 ms, the latter on the overloaded machine |
| An order fills after its deadline | 40,000 orders, a trade key that renews by batch and stops, 16 takers, a killed validator | All 193 orders before the deadline filled, and none of the 64 after it. The balances equal the supply |

The same network ran the JavaScript walk-through, reductions, mints and burns, tick and lot sizes, `async with` and a halt. One WebSocket made 7,131 sequential reads a second.

### Review of the product changes since `3d47963`

| Change | Finding |
|---|---|
| Gossip order | Correct. The search removes only entries at or after the successor, so the insertion index stays valid. Only the origin's own `Publish` is relayed, so the direct trailing batches add one message per peer and idle period |
| Only a successful schedule-cancel voids | Correct, and confirmed on the network above. An aborted batch has one result, which is no success. The Rust model judges each item and the Python model each transaction, which is equivalent, because only the existence of a later one matters |
| Split vote batches, the window after a change, the change counter, page eviction | No defect found |
| Admission constants | They change only speed. That commit also gives the index thread a nice value of 15, which its message omits |

**Not fixed.** Regions are ordered by their first validator, and a change appends the added ones. Replacing all genesis validators of a region can therefore
reorder the rotation. Stored change proofs depend on the order of the set, so `validators propose` only warns, and says how to restore it.

## The libraries under random faults

`run_checks.py` uses only its own clients and fixed schedules, so it cannot show a wrong answer of a library. Model testers wrote a second recorder for that, which is now `checks/check_random_faults.py`.
It uses the verifier and the model of `checks/`. The testers had patched three gaps of those from outside, which are now closed there: former IDs, a change of only some rules of a market, and a bid that creates no balance while the deposit is 0.

| Option | Verdict |
|---|---|
| A scenario of `run_checks.py` | Rejected: that one shares no code with the product, and needs no root |
| A run in CI | Rejected: its faults are random, and its readiness has a deadline |
| Nodes that start with the previous release | Removed. The model has only the latest rules, and reported the three [overtaken replacements](bug-overtaken-replacement-cancels-order.md) of that release's blocks |

Six runs of 30 to 150 s, with 92,000 transactions, had no violation, and all twelve falsifications were reported. One more reported TypeScript submissions without an outcome. Its proxy had failed on array parameters,
and the recorder waited 40 s, which is less than a window and `expiryTimeoutMs`. It now waits 75 s.
