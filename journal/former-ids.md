# Former IDs replace leading cancels

## Problem

A replacement of order 1 by 2 that never executes leaves nothing on the chain, so a cancel of 2 misses order 1. Sessions covered that with a *leading cancel* of 1, a second transaction before the caller's.
Four rounds of patches ([first](bug-leading-cancel.md), [second](bug-leading-cancel-conditions.md)) left five wrong results, and each model tester found more. They had two causes:

- The leading cancel was unconditional, so the library had to know which order an ID would name at its execution. It inferred that from signings, refusals and confirmations, all of which can change afterwards.
- It was a separate transaction. It needed a free position, a successor that named it, and a lifetime tied to the caller's cancel, and it could not abort with a batch.

## Options

| Option | Verdict |
|---|---|
| Read receipts before the leading cancel | The cancel of a pipelined replacement would wait one commit. An abandoned order has no outcome until a successor executes, which is that cancel. The positions stay |
| Cancel the old ID after the caller's receipt | The order can fill meanwhile, a later order may have taken the old ID, and the process must outlive its cancel |
| Send a failing replacement instead of the skip, which creates an alias | It needs a fee, and an empty balance is the usual cause of the refusal |
| Rewrite the cancel into a batch | It changes the caller's receipt, and is unconditional too |
| Put the old IDs into the memo, which earlier readers decode | A caller's text could then cancel orders |
| **The caller's transaction states the old ID, and the chain decides** | Adopted, in rules version 6 |

## Design

One rule in the library: **until a verified receipt shows that the chain has had a renaming, each item that cancels or takes its new ID carries its old ID and its `valid_from`.**
One on the chain: **that names an order only if the order is older than the renaming.** Every order already stores its `valid_from`.

| The renaming | Order 1 at the cancel | Result |
|---|---|---|
| Never executed | Older | Removed |
| Executed | Gone, or a later one of any process | Spared |
| Never executed, and a later order 2 succeeded | That order has raised its `valid_from` | Spared, also if order 2 has ended |
| Never executed, and a later order 2 failed or was dropped | Older | Removed |

So a former ID is safe to state while `valid_from` increases, and receipts only bound the memory. The router, refusals and skips take no part, and neither does the session: the state is per signer, which also covers other sessions and version 1.
The sessions lost their leading slots, one reason of the gate, and the free microsecond between positions.

An order has one `valid_from`, so ending one new ID ends all of that renaming. A program that has moved on from 2 to 3 may reuse 2 at once, so there the library drops 2 at the signing, and states nothing.

Trailing cancels got the matching rule in [their own fix](bug-trailing-cancel-removes-kept-order.md).

## Check

`crates/client/tests/vectors/renamings` runs random programs on the real exchange, with a node that drops or delays any transaction and any receipt. One half draws all IDs from five, with batches, failures and a second process.
The other steps the clock, and interleaves the sessions. The oracle knows no former ID. It passed 100,000 programs, and the test runs 2,000. `vectors/renamings.json` has 24 of the programs, which TypeScript must sign in the same way.

**Wrong guesses.** A former ID first reached the aliases at its own time. The model showed that this includes one which a later item of the same batch creates, and one microsecond earlier, one which an earlier item ends.
It now needs both times. Six more failures were the oracle's: it lacked rules of aliases for an ID that names two orders, and required an ID that the program had given up by using an earlier one again.

The simulator no longer exempts renamed orders, unless a restart has lost a renaming for which the chain has no alias: one that has not executed, or whose order was signed ahead.

A model tester of the first version found [four bugs](bug-former-ids-first-version.md), all at the edges that the model had left out.

## Cost

- A format change. Earlier libraries cannot decode such a payload, and so reject the history of its sponsor or its trade key's account. Only programs with new IDs produce one.
- 19 bytes and a cost of 1 for each former ID, and a trial execution at the admission of such a cancel. The second fee is gone.
- A transaction has at most 221, and fewer beside a long batch or memo. A leading cancel had the same count, but only for abandoned renamings. [Trailing cancels](bug-omitted-former-ids.md) carry the others.
- An order whose `valid_from` is not below the renaming's is not reached, as with aliases and voiding. That needs [an explicit window](bug-scheduled-order-survives-cancel.md), or another process whose clock is ahead.
- `adopt_transaction` takes signed bytes, and so has no such protection any more.

## What cannot be fixed

Another process, or the same after a restart, sends the bytes of a plain cancel of 2 to a chain that has never seen the renaming. That cancel must not remove order 1.
`cancel_of_a_new_id_by_another_process_removes_the_old_order` is the expected failure. Keeping the order ID avoids it.
