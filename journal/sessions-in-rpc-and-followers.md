# Sessions in RPC submission and followers

**Problem.** A signer's order was promised but not signed, so both the RPC server and the follower reconstructed it. The server made later calls of a signer wait behind a fee hold, and refused a
held transaction that had been overtaken. The follower named an implied predecessor for each transaction, paused signers, retried three times, and replaced predecessors that had ended. Each of
these rules had been added to repair the one before.

**Decision.** The chain now enforces the order, so both only avoid gaps. `signer_order.rs`, `ended_predecessors.rs`, `paused_signers.rs`, the implied order and the option `predecessorErrors` are
deleted. A version 1 call without `predecessors` can no longer get `PredecessorMissing`, so no error is rewritten for old libraries, and new libraries accept errors that they do not know.

## How a skip travels

A validator admits a skip only directly before an accepted successor, because a skip pays no fee.

| Option | Result |
|---|---|
| A member `skips` beside `transactions` | Needs a new type at every hop: RPC, feed and engine |
| An ordinary item everywhere | The follower retries, deduplicates and resends single transactions, so it would separate the pair. So would a fee hold |
| **An ordinary item on the wire, and one unit inside the follower** | Chosen. The pair shares one result there |

The skip is part of the key under which the follower merges duplicate submissions. Without that, `[skip, cancel]` would join an open delivery of `cancel` alone, and get its `PredecessorMissing`.
A fee hold retries a held transaction together with its skip, and with the later ones of its call that lacked only a predecessor.

## What the follower still knows of sessions

It keeps the committed floors in the replay set that it already had, for three purposes:

- An upstream's `NonceUsed` is final only if the follower has seen the floor pass the transaction. All transactions of a session share one nonce key, so the earlier check would have confirmed any such claim.
- A transaction below the floor is not resent.
- An upstream is suspended when what it has accepted does not commit. That excludes superseded transactions and those behind a gap, or else each skip would count against an honest upstream.

The deletion removed one effect that was still needed, and the random test of the forwarder found it at seed 10. A second version 1 transaction with a pending nonce was refused by the first upstream, accepted by
the next, and displaced the one that had been reported as pending. The follower now asks no further upstream about a conflict that it can see itself.

## Not built: an early `expired` from the node

A node could answer `expired` as soon as the floor has passed a transaction. The tracker would then need a second index, by session, with one more lookup per committed transaction. The library
proves that outcome itself, and a resend gets `InvalidTransaction`, so the node's `expired` still means that the window has ended.

## `PredecessorMissing` after `pending`

A follower resends its unconfirmed transactions only when its preferred upstream changes. A batch that the first upstream refuses, as a stalled one does, goes to the second before that, and the
second lacks the predecessors that the follower has reported as pending. By a reading of the code, a new batch can also overtake the resend in the upstream's fair queue, because the two name different clients.

One rule covers both: an item that gets `PredecessorMissing`, and whose predecessor is an earlier submission to this follower, is retried once behind copies of its accepted predecessors, all under one client.
Unaccepted ones are not copied, because their refusal must stay true. Each transaction is copied at most three times, so a small request cannot keep triggering a large upload.
