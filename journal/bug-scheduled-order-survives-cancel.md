# The cancel of a new ID misses a post-dated order

**Found by:** A model tester of the clients, with one process and a correct clock.

**Symptom:** A post-dated order opens. Within 5 s its replacement with a new ID fails or is refused, and the cancel of that ID leaves it open. The same follows a post-dated replacement that fails. The previous release has the bug too. A cancel of both IDs removes the order.

**Cause:** A default `valid_from` is 5 s old, so a transaction that is signed after a receipt can be earlier than the transaction of that receipt. The order then gets no alias, and no former ID names it.

**Open.** Four fixes were implemented. Two are reverted, and two were rejected before their merge. Model testers of cancels found the bugs below. The scripts of regressions are in `checks/reproductions`, and pass without these fixes.

## First attempt: a bound in the future

The bound of a former ID covered the post-dated orders that were valid by the local clock, and so lay up to 5 s after the default `valid_from`. Each later order with the old ID was below it too.

| Script | Effect |
|---|---|
| `batch-reuse-after-scheduled-order-is-cancelled` | Regression: the cancel removed a newer order with the old ID |
| `scheduled-order-makes-signing-fail` | Regression: `OrderIdInUse` although the program had every receipt |
| `scheduled-replacement-survives-cancel-of-new-id` | Not fixed: a post-dated replacement was not covered |
| `slow-clock-cancel-misses-scheduled-order` | Not fixed: the order opened before the local clock called it valid |

## Second attempt: a Lamport clock

The review of those bugs suggested it. A signer's default `valid_from` was above that of each of its confirmed post-dated transactions that named an order. The original script and those four passed.
But the chain, the sessions and the key's other processes all take `valid_from` + 5 s as the time of signing, and the rule advanced it by up to 5 s for every operation.

| Script | Regression |
|---|---|
| `scheduled-order-defeats-dead-mans-switch` | An order that was signed before the deadline rested after the switch had fired |
| `scheduled-order-splits-default-session` | The jump counted as the age of an unsubmitted session. Two transactions got different sessions, and a cancel-all removed the later order |
| `scheduled-order-voids-later-orders-of-other-process` | A cancel-all voided another process's later order, an order escaped its cancel-all, and its renewal of a deadline had no effect |

These affect programs that give no order a new ID, so they are worse than the original bug. Advancing only the transactions that name the order does not suffice, because their successors in the session must follow them.

## Third attempt: exact former IDs

A fix must change no window, and name no later order. For this attempt, the model of the renamings got programs with post-dated transactions and a clock that is up to 2 s slow. Of 15,000 programs of its first version:

| Candidate | An order stays open | A kept order is removed | Verdict |
|---|---|---|---|
| No change | 576 | 8 | |
| An alias for any order that rests when its replacement fails | 414 | 9 | It misses refused and post-dated replacements, and removes a further order |
| The chain stores at most the block time less 5 s in an order | Not run | | It cannot tell a post-dated order from one with a fast clock, which the bound of an earlier renaming would then name. A slow clock still misses |
| A former ID that names one exact `valid_from` | 16 | 8, each also without it | Implemented |

The signer recorded up to 131,072 IDs of transactions whose `valid_from` was above the default. A verified receipt then showed that an order, or the alias of a failed replacement, had exactly that value.
A cancel stated it beside the usual former ID, with a flag in bit 63 of `signed_before`. A failed renaming with an exact ID outlasted its receipt, because the chain may have stored no alias.
The chain could not end an exact ID, so the library dropped it when it signed another order with the new ID. The model passed 40,000 programs, and all eight scripts above passed.

A model tester then ran random programs on a network with the fix, without it, and with default windows as the reference. Of 29,000, the fix repaired 1,476 and made 312 worse.
The cause was the renaming that outlasted its receipt: it had no time limit, and did not follow the chain's rules for the end of an alias.

| Script | Regression |
|---|---|
| `exact-id-outlasts-reuse-of-new-id` | Another process, or an order that was scheduled earlier, took the new ID. Its cancel removed both orders, even 15 s later |
| `exact-id-outlasts-ended-alias` | A second failed renaming or a failed place had ended the alias. The cancel of the first new ID still removed the order |
| `confirmed-renamings-are-never-forgotten` | Renamings of ended orders accumulated. At 8,192 they evicted a refused one, whose order stayed open. After 6,000, a cancel-all from an ID cost 55 fees instead of 1 |
| None, measured once | With 131,072 orders presigned for later, TypeScript signed 1,000 batches of 200 earlier ones in 71.7 s instead of 2.1 s. It inserted each into a sorted array |

The removal of an order that the program keeps is worse than the original bug, so neither the code nor the extended model was merged.

## Fourth attempt: the renaming states the exact ID

The library forgot a renaming at its receipt again. The replacement itself stated the exact `valid_from` of its order, and the chain gave that order an alias if the replacement failed. Any reuse of the ID ended that alias
for every `valid_from`. A cancel stated the exact ID only while the renaming had no receipt. TypeScript recorded post-dated orders at their receipts, and signed the 1,000 batches in 2.5 s.

It passed the eight regression scripts, `scheduled-order-survives-cancel-of-new-id` and `slow-clock-cancel-misses-scheduled-order`, but not `scheduled-replacement-survives-cancel-of-new-id`.
It also had to lose no order, in the tester's random programs, that stays open both with the unchanged library and in the reference. Neither version met that:

| Version | Programs | Repaired | A kept order ID is missing | An order newly stays open |
|---|---|---|---|---|
| First | 15,000 | 486 | 13 | 0 |
| A failed repricing ends the alias, and a voided renaming drops the alias instead of the order | 29,000, of which 14,000 pause for 5.5 s | 857 | 5 | 2 |

Each of those 7 programs also has a post-dated replacement. That voids its old ID for the default windows of the next 5 s, and its alias begins after them, so the alias rules see another history than in the reference.
For example: order 1 is post-dated, a post-dated and a default replacement of 1 by 3 fail, and a batch has a failing repricing of 1 and a cancel-all from 3. The repricing counts as voided, so it keeps the alias, and the order is removed.
In two of the 5, the removal is defensible: in one the reference has reopened the ID, and in the other the signing of the batch that ends the alias is refused. The other two were not traced to a rule.

Each correction added a special case to the alias rules, and the case of a post-dated replacement stayed open. The code was not merged.

## Reuse of an alias

The extended model also found two wrong results that occur without any of the fixes. Order 1 has the alias 2 from a failed replacement, another order takes ID 2, and the cancel of 2 removes both.
An alias begins and ends at a `valid_from`, and these are not in the order of signing. No fix was attempted.

| Post-dated | Why | Expected failure |
|---|---|---|
| The other order | The alias ends only at its `valid_from`, and a default cancel is below that for 5 s | `reuse_of_an_alias_by_a_post_dated_order_ends_it` |
| The replacement | An order of the next 5 s is below the start of the alias, and so does not end it. Any cancel after those 5 s removes both | `reuse_of_an_alias_of_a_post_dated_renaming_ends_it` |

## Tests

`cancel_by_the_new_id_of_a_post_dated_order_removes_it` is an expected failure. So are `scheduled-order-survives-cancel-of-new-id` and the two scripts marked "Not fixed", in `checks/known_issues`. `confirmed_post_dated_order_does_not_advance_the_default_window` and `former-ids.test.js` check that a receipt does not advance the default window.
