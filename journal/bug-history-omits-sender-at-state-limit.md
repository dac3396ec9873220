# At the state limit, a new address's transactions are in no history

**Found** by a model tester of the clients, on a chain without a fee. **It is still open.**

**Cause.** A history starts at a head in the account's balance entry, and a full state creates no account.

**Why it is not fixed.** A head for every signer would let free transactions grow the state without a bound. Refusing them at admission would not bind a faulty proposer, and
would refuse the cancels that must still void orders. Such a transaction changes no balance and no order.

The three promises exclude each other: a full state creates no entry for a new address, that address's cancels still execute, and a history is proven from such an entry. A head that expires
with the validity window would bound the state, but the history would then lose those transactions again.

**Test.** `checks/known_issues/history-omits-sender-at-state-limit`.

**Cost.** None, since nothing was changed.
