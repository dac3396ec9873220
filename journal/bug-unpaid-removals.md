# Admission mispredicted removals without a free balance

**Found by:** Model testers of the exchange, on the unchanged programs.

**Symptom:** Seven scripts, one cause.

- Batches that abort, such as `all_or_nothing [cancel 1, cancel 1]`, were accepted for no fee and never included. They filled each draft, so takers beat
  other makers' cancels, and [honest proposers were blamed](bug-late-funds-count-as-omission.md). With one, a stolen trade key held its owner's claim and delayed its own revocation.
- An atomic cancel-all of 20 orders, or a cancel-all behind two aliases, was accepted and never included, and blocked its session.
- A cancel-all that could pay was refused, because its first order was a sponsored ask.
- Two aliases made 216 cancels of sponsored orders free.

**Cause:** `find_removed_key` predicted a removal from the first entry that it names. Admission, audits and the rule for sponsored orders trusted that
prediction, and execution could do something else.

**Fix:** From rules version 6 on, `execute_unpaid_removal` executes under a savepoint, and keeps the result only if it paid, removed an unsponsored entry, or
cancels everything. An unsponsored cancel-all skips 64 aliases without affording them. Admission runs the same function on a discarded overlay, with the
steps that a full block leaves an account. It does so for a funded payer too if the removal can abort or stop at aliases, because pending transactions can
reserve that balance. Each signer has its own claim on an entry.

A separate trial inside the block was the first plan. No limit of the block would have counted its work.

**Test:** `crates/exchange/tests/unpaid_removals.rs`, whose random test compares admission with execution, and the cases of version 6 in `reference_model.rs`.

**Cost:** The fee thread executes up to 106 cancels, plus one or two per batch item, for a transaction that it may refuse. At a `step_fee` of 0, an unpaid
`all_or_nothing` cancel-all of more than 81 orders is now refused, although it could execute. An account that keeps its balance at the fee can skip 64 aliases
per fee.
