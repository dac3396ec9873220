# At the state limit, a new address's transactions were in no history

**Found** by a model tester of the clients, on a chain without a fee. The same address's cancel also voided the orders of other new accounts.

**Cause.** A history starts at a head in the account's balance entry, and a full state created no account. Three promises exclude each other: the state is bounded, the cancels
of any free address execute, and a history is proven from an entry.

| Option | Why not |
|---|---|
| A head for every signer | Free transactions grow the state without a bound |
| A head that expires | The history loses those transactions again |
| Refusal at admission | It does not bind a faulty proposer |
| Shared lists by address prefix | Bounded and complete, but every history reader, stream and index would have to pass the entries of other addresses |

**Fix.** Rules version 5 give up the second promise, and say so in the receipt. A signer that has no account and cannot get one fails with `no_account` or `insufficient_fee`, and
voids nothing. So every transaction with an effect is in a history, and no shared cancel floor is needed. A chain that charges nothing first admits 65,536 such signers beyond the limit.

**Wrong first version.** That reserve was a threshold on all entries, above 125%. Unfunded keys could then use up the room of orders and aliases. It now has its own count.

**Tests.** `new_signer_in_a_full_state_has_a_history_or_is_told_that_it_has_no_account`, `cancel_in_a_full_state_voids_no_order_of_another_signer`.
