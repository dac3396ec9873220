# Four gaps in the first version of former IDs

**Found by:** A model tester of [that design](former-ids.md), on the unchanged programs. Each has its script in `checks/reproductions`.

| Script | Symptom | Cause | Fix |
|---|---|---|---|
| `renaming-with-fast-clock-cancels-later-order` | A renaming was signed with a clock 10 minutes fast, and refused. A cancel of its new ID then removed a later order with the old one, or an order got no alias | Its time named every order of the next 10 minutes, and the chain copied that time into the order | After a step back, a renaming counts as signed at the next signing, or directly after an order that is ahead. The chain raises no order above the transaction's own `valid_from` |
| `retried-renamings-crowd-out-former-ids` | 40 of 150 orders stayed open | A retry did not state the attempt that it repeats, to save 19 bytes, so its receipt never ended that | The exception is deleted. If a transaction is full, it keeps only the latest attempt of each order |
| `requote-with-nonce-leaves-old-order` | A batch with a cancel and an order left the old order open | It had no former IDs, so that a repeated signing gave the same bytes | The exception is deleted. The process remembers the former IDs of its latest signings with a nonce |
| `command-line-cancel-misses-failed-renaming` | After a clock step, the cancel of a failed replacement's new ID missed | The chain stores no alias for a later order, the trailing cancel was gone, and commands kept no renaming | They keep them in a state file, which also covers a refused or expired replacement |

**Test:** The model now also signs with a clock that is 10 minutes fast. `retries_of_renamings_use_up_no_former_ids`, `former_id_of_the_future_leaves_the_order_its_aliases`, `every_way_to_sign_a_cancel_states_the_renamings_of_its_signer`,
`command_cancels_the_new_id_of_an_earlier_command_that_was_refused` and `former-ids.test.js` have the rest.

**Not bugs:** A renaming whose signing fails is recorded. It then acts like one that is never submitted, whose cancel must remove the order too. An unpaid cancel with over 200 former IDs exceeds the 4,096 bytes of a
dependent, as one with a long memo does. It removes nothing, and is passed as blocking.

**Cost:** A command with a renaming writes its state file twice.
