# Cancel-alls that skipped aliases slowed the chain

**Found** by a model tester of the exchange, in the first version of [rules version 4](bug-cancel-misses-aliased-order.md). One account with 2,000 aliased orders took four
validators from 12.4 to 1.8 blocks a second, and to 2.7 with batches that were refused and paid nothing.

**Cause.** A skipped alias was charged like a skipped order, but takes several seeks instead of one step of an iterator.

**Fix.** It counts as 16 skips, in execution and in the search at admission. `checks/reproductions/alias-skips-slow-blocks` then measured 12.4 blocks a second.

**Cost.** A cancel-all that passes more than about 8,000 aliases is truncated, and must be continued.

**Tests.** `skipped_alias_is_charged_by_its_cost` in `crates/exchange/tests/aliases.rs`, and `search_for_a_removal_charges_an_alias_by_its_cost` in `crates/exchange/tests/funding.rs`.
