# A session reissues the cancels that it passes

## Problem

A skip passes a range of positions, and some transactions in it may still execute first. Each rule for passing a cancel had to prove that the cancel would remove nothing, and each proof had a gap.
The cancel was reported as `Expired` or refused, and its order stayed open. `client --test routing cancels::` has the cases; its first seven tests failed before the fix.

| A cancel was passed | Although |
|---|---|
| As unpaid, by a payable one | Its abandoned order could execute in the block before the skip |
| As unpaid, behind an accepted cancel | That one releases its fee |
| In the last second of its window, after an expiry | It was valid |
| After 6 s of being pending | It was valid |
| As invalid, on the word of one node | That node may be Byzantine |

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Never pass a cancel | An unpaid one blocks a payable one until its window ends, and a session of cancels never recovers from an expiry |
| Proposers include unpaid transactions before a paying successor | The fastest: one block. But one fee buys a whole run of block space. With a bound on the run, the library still needs every rule for longer ones, and for refusals at admission |
| A cancel stays valid below the floor | A second replay record per cancel, no eviction by floor, and a late cancel-all removes later orders |
| A skip is valid only if nothing in its range has executed | After a lost confirmation the library does not know the floor, and the session blocks |
| A skip carries the items of the cancels that it passes | If a cancel and the order that reuses its ID execute first, the skip removes that order |
| **Sign the items again at the end of the session** | No change to the chain. The chain orders the new cancel after all that it can match, and before all that is signed later |

A cancel can be moved to the end if no retained later order matches it. It needs no reissue if a later removal repeats its items. Otherwise no timeout passes it. A wrong guess about a
cancel now costs one fee instead of an open order. Both cancels can execute, which changes nothing else. A reissued cancel-all has a later `valid_from`, so it also voids more orders of the key's other sessions.

The rule did not shrink the router, as had been hoped. The rules that wait for a cancel stay, because a confirmation of the caller's own cancel is better than `Expired` and a reissue.

## What the simulator found

It now requires a reissue for each cancel that is superseded within its window while its order is open, and no longer lets a timeout alone pass a cancel. The first run failed in 13 of 2,000 seeds.

| Seeds | Cause | Fix |
|---|---|---|
| 1 | After a restart, the stored bytes of an unpaid cancel were refused while its order was pending. Only a session had made that refusal provisional | The stream's own entries do |
| 1 | A clock that was 7 s ahead made an abandoned order look expired | Only a confirmed successor excludes it |
| 6 | The check was wrong: the window had ended by the caller's clock, or the cancel was resubmitted after a refusal | |
| 5 | The check allowed passing a cancel only after 6 s, also with a reissue | |

The second run failed once. Its final order had failed for lack of funds, so nothing prepaid the cancel. That check now asks whether the order is open.

A third run failed in 1 of 5,000 seeds. A node kept accepting an unpaid payment as new, and the resends used up the `max_send_count` of the cancel behind it. Its skip was then refused once, and
never sent again. A session's cancels no longer have that limit.

## A cancel behind an unpaid run

`unpaid-run-delays-cancel`, in seconds until the cancel is confirmed, on a shared machine with data directories in memory. Without the run it takes 0.32.

| Change | One endpoint | Four |
|---|---|---|
| None | 0.78, 0.79, 0.79 | 0.94, 1.79 |
| The first node's verdict suffices, and checks begin at the block that omits the run | 0.78, 0.78, 0.79 | 0.63, 0.78, 0.78, 0.78 |
| A resend starts the audit at once, and the second check follows after 25 ms instead of 75 | 0.64, 0.64, 0.76 | 0.62, 0.62, 0.72, 0.72 |

In a failover, each node first answered `pending`, because only a resend makes it audit. With reissues, acting on one verdict loses no cancel. The remaining 0.30 to 0.44 s is about one more commit,
which only the inclusion of unpaid transactions would remove. Polling every 25 ms without an omission sent two or three checks where one had sufficed, and was dropped.

Checking every omission also failed: in a session that never drains, each end of a block looks like one. The router model resent 84,084 items for 80,000 transactions. With only the first omission of a stream, it resends under 1%.

## A cancel behind one that is refused for capacity

Passing it would need three admissions instead of two, from nodes that lack capacity, and would turn a valid cancel into a refused one. The avoidable delay was the backoff of up to 2 s.
It now stays at 100 ms while a node reports that the later cancel lacks only its predecessor.

## Recovery after expiries

The skip after an expiry left its successor 1 s. While commits take longer, every such successor expires too. The time now doubles with each expiry since the last confirmation, up to 4 s.
Only a router test shows this: `gossip-flood-expires-transactions` expired nothing in one run before the change and one after.

## Workers: no fix

A parent signs 200 payments, and four workers each submit one at a time and wait for its confirmation. A worker with the payments 13 to 25 submits 14 only after 13 has committed, which needs 0 to 12.
Nodes that hold a transaction for its predecessor would save one commit per chunk: about 185 commits remain, or 59 s against a window of 25 s.

So these payments must not depend on each other. A program that stores the same 200 payments and submits them itself makes the same calls up to the last signature, and is promised their order even
against a Byzantine proposer. The bytes cannot be valid in any order for one program and in one order for the other. Two signatures with one ID, of which exports get the unordered one, would need two replay
records per transaction, and stored bytes would lose their order after a restart. The break stays in the changelog. With `signer.open_session().sign_operation`, all 200 confirm.

## Fault tests with sessions

Three tests allow 1% of a session load to be unconfirmed if a cancel was overdue. A client cannot tell a silent node from one that holds a call for an unpaid order, so the limit of 400 ms requires passing
unanswered orders and payments. That allowance stays, but the tests now require every cancel to be confirmed.

## A reissue removed later orders

"Both cancels can execute, which changes nothing else" was wrong. A session submitted a cancel-all, a bid and an unrelated cancel. One node called them invalid while another executed all three, and the reissue
then removed the confirmed bid.

| Cause | Fix |
|---|---|
| Only retained orders counted as later ones, but an abandoned one can execute, also if it is submitted late | The session keeps the ID of every abandoned order above the floor, and reissues nothing that is older than this record |
| Another session, a version 1 transaction or a trade key can reuse the ID | Each signing tells the sessions that have named the ID. A router cannot look it up instead, because only callers' threads may lock the registry |
| A second cancel-all removes what any process has placed since the first, and voids more | It is never reissued. An invalid one becomes cancels of the session's earlier abandoned orders |
| An `all_or_nothing` batch was reissued as `per_item`, and counted as a repetition although it can abort | It is neither reissued nor counted |
| Merged items got the sponsor and the delegation of the first cancel | Only cancels that agree in both are merged |

Reissuing an `all_or_nothing` batch unchanged was rejected: whether it aborts depends on the cancels and fills before it. Checking a cancel-all against all orders of the process was rejected too,
because it leaves out other processes, which need no common ID to be affected.

## A cancel that names its original: reverted

Commit d65e5def added rules version 6, whose reissued cancels name the `valid_from` of their original and spare later orders. That deleted the registry of order IDs. A review then found three
cases in which the order stays open; the present reissue removes it in the first two. A released rule must be replayed forever, so the commit is reverted, with the TypeScript fixes of 0310c719 that build on it.

| An order stayed open if | Untried fix |
|---|---|
| It executed before the cancel was signed, with a greater `valid_from`: the library backdates by 5 s, and other signers need not | Name the time of signing too, and apply it when the original has not executed |
| It is another key's, and a later failed replacement or aborted batch has put its ID into the cancel log | Match the exact `valid_from`, which needs a log that does not merge records |
| A later replacement of the session renames it. The present code is untested for this case | Count the old ID when deciding whether a reissue is equivalent |

## Open

- A reissue can remove an order that reuses its ID in another process, or in another session once the reissue is signed. Only a cancel that names the `valid_from` of its original would exclude that, which is a change to the chain.
- After an expiry, a cancel that is neither reissued nor repeated keeps its whole window. A session with several such cancels per commit time may not recover until it pauses.
- A revocation, a cancel-all, an `all_or_nothing` batch, or a cancel that matches a later order, is still passed when one node calls it invalid and a later removal is overdue.
- A reissue ends with its process.
- An outage of over 2 s without a reported stall makes cancels pass accepted orders and payments, which then expire.
