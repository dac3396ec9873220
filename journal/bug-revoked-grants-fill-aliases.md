# The aliases of revoked grants made a failed replacement cancel its order

**Found** by a model tester of the exchange, in the first version of [rules version 4](bug-cancel-misses-aliased-order.md): a failed replacement under the fifth grant of one key cancelled the order.

**Cause.** A revoked grant kept its alias, which nobody can use, and an order has room for four.

**Fix.** An order without room first loses the aliases of revoked grants. Deleting them at the revocation lost, because that work has no bound.

**Cost.** One read of the account's grants, at most 64, when an order has no room.

**Test.** `aliases_of_revoked_grants_leave_room_for_another` in `crates/exchange/tests/aliases.rs`.
