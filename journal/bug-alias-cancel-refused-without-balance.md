# The cancel of an alias was refused without a free balance

**Found** by a model tester of the exchange, in the first version of the [aliases](bug-replacement-chain.md). Every node refused the end of a chain, and the order stayed open.

**Cause.** Admission looks for the order that an unfunded cancel removes, and looked only under its ID.

**Fix.** It uses the lookups of execution, with the transaction's signer and `valid_from`.

**Test.** `cancel_of_an_alias_is_a_removal` in `crates/exchange/tests/funding.rs`.

**Cost.** One more lookup at admission for a cancel whose ID names no order.
