# Transactions reach the end of their window after a failure in an overload

**Found** in the 5-minute benchmark with a random load. `expiries-after-failure-in-overload` showed it in `predict`: when 5 of 16
validators freeze in an overload, 11 of 657,258 transactions have no outcome at the end of their 30 s window. Without the freeze
none has. A run of 18 s with windows of 10 s had 838.

**Cause.** Probably [overtaken transactions](bug-overtaken-transaction-not-resent.md), which the client could not resend without breaking their signer's order. It was
not traced: the script has none since the client names [predecessors](bug-reorder-at-failover-in-overload.md) and resends them.

**Fix.** None of its own.

**Test.** That of the overtaken transactions, and `checks/reproductions/expiries-after-failure-in-overload`.

**Cost.** None beyond that of the predecessors.
