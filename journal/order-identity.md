# An order keeps its ID, and a process has one clock

## Problem

Twelve of the README's 18 wrong results came from two features. A replacement could give an order a new ID, and `valid_from` followed every step of the system clock.
Five rounds of patches (aliases, leading cancels, former IDs, trailing cancels, order logs) each closed some cases and opened others, because a renaming that never
executes leaves no trace, and a process cannot know what its predecessor has signed. Two more bugs needed neither feature:

- Within 5 s after a post-dated schedule-cancel, a new one got `success` and changed nothing.
- A delayed replacement repriced a later order that had reused its ID.

## Decision

1. **One ID.** Signing and admission refuse a new ID, and rules version 7 fails it with `order_id_changed`. `decode_payload` still accepts it, because readers attribute stored history by decoding.
   Execution still honours aliases and former IDs, so stored orders and earlier libraries can cancel.
2. **One clock.** `valid_from` never decreases, and is capped by a lower bound of the chain's time (`crates/client/src/clock`).
3. **No post-dated orders,** in the libraries and at the origin.
4. **An overtaken replacement or schedule-cancel fails** with `order_voided`.

| Rejected | Why |
|---|---|
| Rewrite a renaming as a cancel and a place | It silently changes what a later cancel means |
| A session counter instead of the time | It orders nothing across processes |
| A cancel spares later orders | It disables emergency cancels that are signed in advance |
| The cap without a poll | A process that starts in a stall would sign its cancel-all below its predecessor's orders: 46 of 2,000 seeds of a Python model |
| Raise a slow clock to the estimate | Not built: a false header from retired keys would then post-date every transaction |

## The simulator before the change

The invariants (`crates/chaos/src/simulator/sessions/orders.rs`) compare true times. The applications gained deadlines, reused IDs, delayed replacements, and clock errors of -7 s and 600 s, and lost every
exemption. On the library and the rules of 8ed013ae, 100 seeds with four validators and no fault of a node ended with these first violations:

| Program | Failing seeds | First violation |
|---|---|---|
| Correct clocks, constant IDs | 35 | `operation_undone`: the two further bugs |
| Correct clocks, new IDs | 31 | 25 `operation_undone`, 6 `order_open_after_cancel` |
| Clock errors from -7 to 12 s | 78 | 56 `post_dated_window`, 17 `operation_undone`, 4 `false_voiding`, 1 `deadline_missed` |

With only `payment_order` checked, 20 seeds of the last program failed. Those runs sent no trailing cancels, which none of the last row's violations depends on.
With the change, 400 further seeds with 4 to 7 validators and all faults pass. The defects `uncapped-clock` and `decreasing-valid-from` keep the checks able to fail.

Writing `payment_order` showed one more hole: a default session ended with the window of a discarded transaction, although an earlier payment with a longer lifetime could still execute.

## When a capped time is verified

A lead of the system clock over the latest header is a fast clock or a stall, and we thought that a new block tells them apart. [It does not](bug-old-blocks-backdate-signing.md).

| Design | Result |
|---|---|
| Poll at the client's start, and each second while capped; a result lasts 2 s | Passes the model. Every reader connects to all endpoints, and it needs a timer and a thread for as long as the clock is wrong |
| Poll only when a signing needs it, and store the *lead* that a new block has verified until that changes by 1 s | Passed 18,000 seeds of the model, **and was wrong:** 16 of 70 simulator seeds failed. When all clocks jump forward, validators follow after 30 s. A client that had verified its lead meanwhile and was idle then signed expired windows for 17 minutes, because a refusal carries no header |
| The same, and a capped signing also needs a new header from the last 2 s | Chosen. Confirmations keep a busy signer verified, and an idle one with a fast clock pays one request |

The model had no jump of the block time. Rust's signing is synchronous, so its poll runs temporary clients on a thread of its own: a connection belongs to the runtime that opened it, which may be the blocked one.
`Client::fetch_time` does the same on the caller's connections.

A clock that is minutes fast used to get every transaction refused, and now works. So the router, the expiry scan and the eviction of sessions compare windows with the capped time too.

## A resend across the upgrade

The upgrade fixture resends the old release's last transactions, which now include two renamings. The first version refused them as invalid while decoding, although they had executed.
So the RPC server searches its blocks, after a read barrier, before it returns that refusal.

## What remains

- **A signer without a client** has no verified time. Nodes refuse its early orders when it submits them early, but not once their window has begun, and its early cancel equals a scheduled one.
- Across processes, a fast clock counts up to 2 s late, and a slow one early.
- A delayed cancel of another session removes a newer order with that ID, and a post-dated cancel voids the orders that are signed up to 5 s after it is due.
- A Byzantine proposer can include an early order of such a signer at its `valid_from`, because rule 3 is no rule of validity.
