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

Not checked here: power loss (SIGKILL keeps the page cache), ENOSPC itself (a file size limit gives EFBIG), orders, WebSocket
subscriptions, the limits on input, more than `f` liars, and speed. An honest double vote is seen only if a node stores it.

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
