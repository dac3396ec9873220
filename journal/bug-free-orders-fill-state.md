# Without a deposit, orders can fill the state

**Found by:** A model's review of [deposits.md](deposits.md). **Open:** only a price fixes it, and that is the parameter `deposit`.

**Symptom:** On a chain whose deposit is 0, 40 accounts with 250,000 orders each reach the default limit, and no other order rests.

| Option, by arithmetic and not built | Why not |
|---|---|
| A lower `max_account_orders`, or a share per account | An account costs one fee, so the attacker takes more accounts |
| A reserve of an eighth for accounts with at most 16 orders | It takes about 117,000 accounts, or 234,000 fees, beside the 45,000 for the rest. That is a higher price and no protection, and it serves no market maker |
| Evicting the orders of the largest account | That is the honest market maker once the attacker splits its orders |
| A minimum deposit in the rules | Accounts of an upgraded chain that hold exactly their orders' value could no longer requote |

The chain cannot tell one owner's many accounts from many owners, so any rule per account only multiplies the attack's fees. `genesis assemble` sets a deposit by default, and an existing chain can set one by a parameter change.

**Test:** `orders_without_a_deposit_leave_state_entries_to_another_account` is an expected failure.
