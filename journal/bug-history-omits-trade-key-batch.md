# An account's history omitted an unpaid transaction of its trade key

**Found** by a model tester of the clients. A batch with a schedule-cancel was confirmed with `insufficient_fee`, and the verified history lacked it.

**Cause.** Rules version 1 cannot decode a schedule-cancel, charges such a transaction to its signer, and may give it the same receipt. A reader does not know the
version of a block, so version 2 also named the signer as the sender.

**Fix.** The sender stays, so that stored receipts read as before. Rules version 3 links the account as the transaction's recipient, and the presence of that link tells
a reader all that it needs.

**Cost.** An earlier client rejects a history with such an entry. Only a faulty proposer includes an unpaid transaction.

**Test.** `unpaid_schedule_cancel_of_a_trade_key_is_in_the_history_of_its_account` in `crates/exchange/tests/deadlines.rs`, and the reference model.
