# In a full state, the cancel of a new account voided nothing

**Found** by a model tester of the exchange, on a chain without a fee. The cancelled order rested once the account had been funded.

**Cause.** A signer without an account got no page in the cancel log while the state was full, because such signers are free and would make the state unbounded.

**Fix.** A fixed number of pages for them would only move the bug to that limit. Rules version 3 instead keeps one entry with the greatest `valid_from` of those
cancels, for 120 s. An account that is created meanwhile starts with a page whose cancels up to that time count as evicted.

**Cost.** In those 120 s, a new account's order fails with `work_limit` if its `valid_from` precedes some other signer's cancel in the full state. With the default
window, that is an order signed at most 5 s after the account's creation. Older accounts are unaffected.

**Test.** `cancel_of_a_signer_without_an_account_voids_its_order_in_a_full_state` in `crates/exchange/tests/state_limits.rs`.

Rules version 5 [replace the floor](bug-history-omits-sender-at-state-limit.md), because of that cost.
