# Client sessions in the library

## Problem

The router kept a signer's order with unsigned predecessors, chain sums and "passed" transactions: 1,191 lines around a 27-field `Entry` and four stream modes.
A delayed request could still execute a passed transaction late, and no client-side rule could prevent it. The chain now orders a session
([client-sessions-chain.md](client-sessions-chain.md)), so the library only has to keep a session moving and report true outcomes.

## Design

`session::Session` has no clock, randomness or I/O. It holds the retained transactions, the confirmed floor and a signing function for skips. A process-wide
registry finds it from a transaction's bytes, so `submit_transaction` kept its signature. The router has one stream per route and session. Its entry has 10 fields
and a send history; whether a stream is paused follows from the states of its entries.

The code did not shrink: `routing/streams` has about 1,600 lines, and sessions add 900. What changed is the effect of a mistake there, which is now a delay or an
`Expired`, and no longer a reordering.

| Question | Choice | Rejected |
|---|---|---|
| Where does a session live? | In the process, shared by all clients. Finished ones are pruned when a shard doubles | In `TransactionSigner`: programs create one per call |
| One session on two routes | Each has a stream. After `PredecessorMissing`, a send carries the other's transactions | Moving one stream: a dead route would refuse the other's transactions |
| When is `Refused` final? | Every send was refused with a known error, no call is open, and no other router has copied it. The copy and the report take the same lock | Deciding per router: the two-client random test then executes refused payments |
| Never executed | A verified confirmation of a successor ends the window at its block, and the usual scan of ID lists follows | The confirmation alone: a node can call an executed payment invalid |
| Is a removal ever `Refused`? | Yes in a stall, in an overload without priority, or once no predecessor can be the cause | Only when first in its session: a burst was reported one per resend delay |
| Unsubmitted predecessor | Hold, send without a skip, and skip only if the node lacks it | Skipping at once: the skip evicts a payment that was sent by HTTP |

## What failed

Tests on real processes and the simulator found these after the first version had passed its own model tests.

| Observation | Cause | Fix | After |
|---|---|---|---|
| A retry signed with `stored.get_nonce()` paid twice | That was the `session_id`. A guard in the registry did not survive a restart | `get_nonce` of version 2 is a constant that signing refuses | An error |
| A cancel behind an accepted, unpaid order took 3.1 s; of 200 such signers, 109 cancels expired | Only overdue copies found it, four a second | The cancel resends its first predecessor every 200 ms. A resend makes the pool audit it, and the next evicts it. Overdue checks double on invalid answers | 0.48 s; 0.53 s for 200. The previous release took one block |
| A cancel expired in 13 of 300 simulator seeds | A Byzantine node kept accepting its unpaid predecessor | After 2 s, a cancel passes accepted ones too, unless nodes report a stall | Those seeds pass |
| A refusal by a second client skipped a cancel that the first had got accepted | The slot was abandoned unconditionally | Count the routers that have the submission | 0 of 10 |
| A cancel-all expired behind 500 unanswered cancels of another client | 31 copies per send, with backoff | Fill the call, and resend at once on progress | 0.14 s |
| With two clients, 30 of 256 cancels were refused | `PredecessorMissing` could be final, and only the owner checked an unpaid predecessor | It is never final for a removal; the fee check carries the other's transactions | 0 |
| A discarded quote let a bid overtake a cancel-all | The session was renewed 1 s later | Renew after 1 s only if nothing was ever submitted | 0 of 8 |
| 161 of 1,000 payments of 64 threads that store them first were skipped | A database lock outlasts 100 ms | 3 s while only payments wait, also across a failover, but at most half of the remaining window. A payment behind a discarded transaction pays that once | 0 |
| Workers could not submit 187 of 200 payments of their parent | It had closed its client, and still chained them | Version 2 needs an open client. With an open one, the problem remains, and the changelog says so | 0 |
| An accepted cancel was skipped after a clock step (seed 1709) | Probably expiry judged by the clock of a later submission | Removed; a node's refusal decides | Not reproduced, since the workload has changed |
| An empty account's cancel was refused, and its order then rested, in up to 3 of 200 trials with two clients | Such a cancel is payable only once the order exists. Its refusal was final while the order was failing over, or was abandoned but still in a pool | The cancel is resent while any earlier order can execute. A cancel that is itself unpaid abandons no earlier one | 0 of 600 |
| In a record run after that fix, later cancels still passed 2 whose orders had executed | The verdict "invalid" outlived the order's confirmation, and the refusal of a copy was not compared with the floor | A verdict holds only for the floor at which the cancel was sent | Two router tests |

A speculative skip instead of the fee check needs no node change, but one failed round would expire the accepted orders of every market maker. A notification
from the node would be faster than polling, but only the proposer knows that a transaction is unpaid, so it needs an audit at the origin as well.

## Clock corrections

`valid_from` used to follow a wrong reading for up to 2 minutes. It now follows the clock once the last value is in the future, and the cancel after a
correction of 40 s takes 0.1 s. Orders that were signed ahead are then not voided, so a trailing cancel must follow them. It names their IDs, because a later cancel-all
would remove newer orders.

The first version kept orders per session, and signed the trailing cancel in the old one at submission. It missed six cases: explicit sessions on either side,
version 1, a pruned session, a second client, and an exit after the confirmation. `RecentOrders` now logs every signed order with its signing time, 40 bytes for 125 s. A
trailing cancel is version 1, so that no gap blocks it, and deterministic, so that repeated cancels pay once. Every submission of the cancel takes it along.
An order that is signed after a small step back counts as signed at the earlier reading, which its `valid_from` follows; without that, a second step hid it (seed 3289).

## Cost

One million transactions through `Router` on virtual time, with encoding and the session but no signature, in µs each. The machine was shared and heavily
loaded; ranges are of three alternating runs, and only the columns of one row are comparable.

| Version | 10 signers, old / new | 2,000 | A new one each time |
|---|---|---|---|
| First | 3.1–3.4 / 2.8–3.9 | 3.0–4.7 / 4.1–4.7 | 3.3–4.2 / 5.6–6.9 |
| Timers in lists per millisecond | 3.1–3.4 / 2.6–3.7 | 3.0–4.7 / 2.8–4.2 | 3.3–4.2 / 4.7–6.3 |
| Final, with no tree node for a single item | 2.3–3.4 / 3.1–4.8 | 2.4–4.1 / 2.1–4.9 | 2.6–4.1 / 2.9–4.5 |

The last row also has a faster hasher in the harness. With few signers the router costs 0.5 to 1.4 µs more. `sign_operation` took 21–24 µs before and 20–22 µs after.
Instruction counts under Valgrind were useless, being about 25,000 per transaction.

In the model of a fivefold overload, skips add 7% to the items sent.

## Tests

The randomized router tests run on the chain's rule, also with two clients and late submissions, and no longer exempt invalid transactions from the order.
Four mutations each fail them: a skip without `after`, refusing a copied transaction, refusing with an open call, and a cancel that abandons accepted transactions at 400 ms.

Up to four of 20,000 longer runs superseded a valid transaction after the faults had ended. Each late submission restarted the hold for unsubmitted predecessors, until
a cancel passed everything at 400 ms. The first timeout now ends the hold for all earlier entries, and all 20,000 pass.

## Skipped renamings

A skipped replacement stores no alias, so a cancel of its new ID was confirmed while the old order stayed open.

| Option | Verdict |
|---|---|
| Cancel the old ID after that confirmation (the first fix) | The order can fill in between, and stays if the process exits |
| Always cancel the old ID too while the renaming is unconfirmed | A second fee in the common case, and it takes the order from the caller's cancel, whose receipt changes |
| A skip with a payload | It ties with the unpaid renaming in every pool that still holds that |
| A *leading cancel* in the microsecond before the skipped position, or before the caller's cancel if that is signed later | Chosen. The chain orders it, and it is sent like any predecessor that another client submitted. Default windows are now at least 2 µs apart |

## A session that never recovered

After a delay of 5 to 10 s, a load with 10 s windows lost 44 to 86% of all transactions, although the pools were empty. By a reading of the router, the expiry of a session's
first transaction sends a skip for the second, which in a busy session expires before the next block, and so on. The skip now also passes successors that are 2 s old and have
under 1 s left. One run of that load on a busy machine, with other changes to gossip too, then lost 10%. Two eager versions (any age, and an age of 1 s) passed valid short-lived transactions in the random tests.

## Open

- Passed cancels, unpaid runs and workers have [their own entry](reissued-cancels.md).
- **CPU time.** In a profile of `AsyncClient` on a busy machine, the interpreter has 33% (a quarter of it garbage collection), the library with signing 36%, the kernel 19% and `libc` 9%. Nothing has been changed.
