# Two chains of replacements that shared an ID left an order open

**Found** by a model tester of the exchange, in the first version of the [aliases](bug-replacement-chain.md).

**Cause.** After a failure, one ID can be both an open order and another order's alias. A replacement that succeeded on the first deleted its alias, and one that failed
passed its new ID to the second only. Either order then had no name that a later link used. The exhaustive tests had chains that were too short.

**Fix.** In that case a successful replacement keeps the alias, and a failed one gives its new ID to both orders. At most two share an alias, which bounds the work of a cancel.

**Test.** `interleaved_chains_leave_no_order_in_random_execution_orders` in `crates/exchange/tests/voiding.rs`. Of 300,000 such programs, 85 left an order before the fix, and none after it.

**Cost.** A failed replacement rewrites the aliases of up to two orders instead of one.
