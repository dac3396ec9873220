# Ten more gaps of former IDs

**Found by:** A second model tester of [that design](former-ids.md), on the unchanged programs. Each has a script. Most need the reuse of an ID, or a wrong clock.

| Script | Symptom | Cause | Fix |
|---|---|---|---|
| `cancel-all-omits-former-id-of-ended-alias` | A cancel-all left the old order open | It stated no old ID that it matched itself, but that was an alias which a later order had ended | Only a cancel-all from 0 states none |
| `new-id-in-other-market-cancels-old-order` | A cancel-all removed a kept order | An order in another market did not take the new ID, although IDs are unique in all markets | It does |
| `clock-step-keeps-former-id-of-reused-id` | The cancel of a reused new ID removed the old order too | The chain cannot end a former ID whose time is after the transaction's | The library drops that ID at the signing |
| `slow-clock-disables-former-id`, case `payment` | One payment with a clock 10 minutes slow made the cancel miss | The [first fix](bug-former-ids-first-version.md) moved a renaming to the time of any later signing | Only an order with one of its IDs moves it |
| `full-retry-drops-former-ids` | 80 of 150 orders stayed open after the retry of a long batch | An order without room for a former ID drops that link, but this one had just continued it | Such a replacement keeps it |
| `decode-hides-former-ids` | `tx decode` and `query transaction` did not show what else a cancel removes | `Payload` has no field for it, which would break programs that construct one | Both show them, and so do `query history`, Python (`test_former_ids_are_decoded`) and the RPC |
| `sign-only-order-removed-by-stored-renaming` | A cancel removed an order that `--sign-only` had signed with an old ID | Such a command stored no change of the earlier renamings | It drops only its own |
| `resolved-atomic-cancel-gets-no-trailing-cancel` | An order that was signed ahead opened after a successful atomic cancel-all | Only a submission passed its receipt on, and `resolve_transaction` did not | Both do. The missed orders stay for 120 s after the window |

**Test:** `retry_without_room_for_former_ids_keeps_its_renamings`, `command_cancels_the_new_id_of_an_earlier_command_that_was_refused`, `only_the_signed_orders_decide_what_the_cancel_of_a_new_id_removes` and `cancel_all_reaches_a_former_id_that_is_an_ended_alias`. The model had one market and no slow clock.

**Cost:** A renaming that was signed with a fast clock also names the orders that another process gives its old ID until that time, so the model no longer combines the two.

## Later

The cases with a wrong clock were [fixed later](bug-renamings-at-clock-steps.md), as was [that of the trailing cancel](bug-trailing-cancel-removes-aliased-order.md).
