# Client sessions in Python, the command line and the checks

## Problem

[Client sessions](../docs/formats.md#client-sessions) change what a default transaction is. Programs for da41a81 had to keep working, and the independent checker and
the order scripts had to judge the new rule as strictly as the old promise. Everything below ran on one shared 32-core machine.

## Which version a call signs

| Caller | Options | Chosen, and why |
|---|---|---|
| Python with `nonce` | Use it as the session ID; version 1 | Version 1. Two calls with one nonce must exclude each other, and in a session both would execute |
| Python with `valid_from_us` | The default session; version 1 | Version 1. A post-dated member would hold back every later cancel. `open_session` gives an ordered schedule |
| `jonquil tx` | A session in the state directory; one per command | One per command. A stored session would make concurrent commands invalidate each other, and no process would remain to sign a skip |
| `tx --sign-only` | Version 2; version 1 | Version 2 was tried, and failed `bad_input_is_refused_and_changes_nothing`: a payment that reused the printed "nonce" was not refused. So version 1, like any signer that does not submit |
| `examples/payment.mjs` | Version 2; version 1 | Version 1. Independent invoices gain no order, and would need skips |

That failure is a general hazard: a version 1 retry with the "nonce" of a version 2 transaction is a second payment.

| The `nonce` of version 2 | Result |
|---|---|
| Raises an error | Breaks programs that only log it |
| Is the session ID, which the signing process refuses | A retry after a restart pays twice |
| Is one constant that signing refuses | Safe, but a released test of `fork` failed, because it expects distinct values |
| **Has a 40-bit prefix that signing refuses** | Safe, and distinct within 16 s of a session. One random nonce in 10^12 gets an error |

## Replacements

`Replace.new_order_id` defaults to `None`. Filling it in at construction was rejected, because `dataclasses.replace(item, order_id=7)` would then rename order 7 to
the earlier ID. Equality compares the signed fields instead, so a decoded replacement equals its original.

## A fast clock on the command line

One command with a clock 40 s ahead used to delay every later cancel until that time. Now the window follows the corrected clock, and that cancel took 0.1 s. It cannot
void the orders that were signed ahead, so the state directory logs each signer's recent orders, and the command signs a second cancel for them. It prints the first
confirmation at once, and exits only after the second. Exiting at the node's `pending` would be prompter, but exit code 0 would then rest on one node's memory.

## The black-box check

The checker's own transactions are a small part of the chain, so it now reads every body too. Bodies do not fit in the record; it keeps 65 bytes for each version 2 transaction,
after comparing the hashes with the certified IDs. That also gives the number of skips, which the fee account's balance needs. Own pipelines are sent in order, reversed,
with a gap, with a skip, and with a skip that races its transaction. Fifteen new mutations must be reported, and three forged but valid blocks must pass, so that a check that rejects everything fails.

All nine scenarios passed in one run, which checked the floor rule on 1,205,081 transactions, 7,387 of them skips, and reported all 1,258 mutations.

## The order scripts

Of 54 scripts of fixed bugs about order, fees and resends, 46 passed on the first build with sessions, two of them after a port in advance. The other eight:

| Scripts | Cause | Action |
|---|---|---|
| `late-cancel-all-removes-later-order`, `passed-payment-reserves-balance` | **A regression.** Behind an accepted payment that could not pay, a cancel waited 3.1 s for its skip. Its successor was resent before the cancel had freed the balance, refused, and abandoned | Unchanged; the library was fixed |
| `equal-valid-from-reorders-unpaid-payment`, `reorder-after-lost-refusal` | The caller's window or nonce means version 1 | An explicit session. The first then showed the regression too |
| `follower-delays-cancel-after-invalid-predecessor`, `follower-loses-cancel-after-expired-predecessor` | A follower no longer passes a predecessor for a client that never resends | The library submits, with the same limits |
| `presigned-payment-after-cancel-expires` | 15 of 16 withheld payments expired, as the rule intends | It requires a true outcome for that payment, and execution for one in its own session |
| `old-library-rejects-predecessor-missing` | It imitates an old library, but signed version 2 | It passes a nonce |

Two ports needed a second attempt. `follower-loses-cancel-after-invalid-predecessor` passed only because its payment had a nonce, and so was no predecessor of the cancel.
The first port of the withheld payment rejected `Refused`, which 1 of 32 got; it now requires a verified expiry after that.

## The earlier package

A model later ran the 40 scripts of da41a81 on order, fees and resends unchanged, with that release's Python package, on the nodes of 916ef2ce. Each ran once, and 31 passed. The other nine fail in the same way on e1ff64c6:

| Scripts | Result |
|---|---|
| `unpaid-payment-executes-after-later-ones`, `equal-valid-from-reorders-unpaid-payment`, `dropped-payment-is-resent-after-later-one`, `follower-resends-passed-payment`, `passed-payment-reserves-balance` | A payment that could not pay executes after its successors, once it can |
| `late-cancel-all-removes-later-order` | So does a cancel-all, which then removes a later order |
| `follower-resend-drops-chain-sum`, `fee-hold-reorders-behind-follower` | A follower's resend or fee hold reorders payments |
| `dropped-replacement-leaves-order-open` | That package [states no former ID](bug-dropped-renaming-leaves-order-open.md) |

The first eight are the known issue that [version 1 has no order](session-limits.md#version-1-has-no-order). With the package of e1ff64c6, eight of the nine pass; the other sets its own window, and so signs version 1.
The scripts are not part of `checks/check_upgrade.py`, which would need a checkout of that commit.

## The upgrade

A chain of da41a81 with 59,708 transactions and 905 open orders, whose load ran up to the halt height, kept every block, receipt, balance and order on five nodes.
The check found that da41a81 started on an upgraded home instead of refusing it, because no file version had changed; the segment version rose for that.

That release's Python package pays and reads balances on new nodes. For a receipt with a new reason, all five ways to get an outcome raise `ValueError`, and none reports an expiry or a refusal.
Of its 71 tests, which run its examples, 70 pass on the new package. The other requires that a checkpoint hides earlier blocks, which was a bug.
