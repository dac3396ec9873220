# Leading cancels came too early, or were missing

**Found by:** A model tester of the [first fix](bug-leading-cancel.md), on the unchanged programs.

| After a refused replacement of 1 by 2 | Symptom | Cause |
|---|---|---|
| The cancel of 2 was unsubmitted or post-dated | Order 1 was removed at once | The signing triggered a leading cancel before the renaming, which is valid at once |
| `all_or_nothing [cancel 2, place 3]` aborted, or `[cancel 3, replace 2 by 3]` executed | Order 1 was removed | The mode and the order of the items were ignored |
| An order with ID 1 or 2 was refused too | Order 1 stayed open | The signing of that order counted as a reuse |
| The replacement was submitted again while a payment passed it | The same | The first fix cleared its abandonment, and then took it as executed |
| The default session was pruned or replaced | The same | The renamings ended with it |

**Fix:** A leading cancel needs a cancel that cannot be undone, and goes before the renaming only if that cancel is submitted and not post-dated. Otherwise it goes directly before the cancel, which is resent with it. In Rust one function,
`Renaming::select_position`, decides that after each signing, submission and abandonment. An abandoned order is no reuse, and an abandoned renaming stays so until its own confirmation. A default session with renamings is not pruned,
and its successor inherits them. TypeScript has the first three fixes, and also tries the position before the renaming if the one before the cancel is taken.

**Test:** `renamings::` in `crates/client/tests/routing`, `default_session_keeps_an_abandoned_renaming_when_it_is_pruned_or_replaced`, and `typescript/test/unit/leading-cancels.test.js`.

**Cost:** A cancel that was signed before the renaming's skip and is submitted after it cannot name its leading cancel, so a faulty node can drop that. An `all_or_nothing` batch that cancels the new ID aborts, and leaves the old order open.

**Open:** A trailing cancel ignores whether its batch or replacement fails. Omitting it would let the order that was signed ahead open later, so a fix must wait for the receipt.
An order with the new ID that is refused only after the cancel was submitted still ends the link between that cancel and the renaming.

**Wrong guess:** At first any signed skip above a renaming ruled out the position before it. The tester's fuzzer then left 2 orders open in 801 cancels: a later renaming was skipped first, and its leading cancel had taken the other
position. Only a skip whose `after` is below that position counts.

**Superseded** by [former IDs](former-ids.md), whose model replaces the unit tests above. It fixes the open cases and both costs.
