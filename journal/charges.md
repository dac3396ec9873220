# Fees in histories are events, not receipt fields

**Problem.** Transfer 10, raise the fee from 1 to 3, transfer 10: the verified history listed 20, and the balance fell by 24. The fee account had a balance and no history.

**Constraint.** The released client decodes a receipt as exactly `result ‖ link ‖ link`, and a market's events as exactly three lists. One more byte makes each of its payments raise an error.

| Option | Why not |
|---|---|
| A field in the receipt | Released clients could not pay |
| The fee in `resting_quantity` of a transfer | Orders need that field, and programs compare it with 0 |
| Derive the fee from the parameter changes | A removal without a free balance pays all or nothing, and so does an unauthorized key; the receipt does not say which. Deposits cannot be derived |
| One event topic for the block | About 30 KB per history entry at 8,000 transactions (computed) |
| A link to the fee account in every receipt | A third link does not decode either, and that history would be the whole chain |

**Chosen.** One event topic per 256 transactions, with a record of 1 to about 7 bytes each, and one topic with the block's total. The events tree already proves presence and absence.
A history batch carries only the topics of what the account sent, so a shop that only receives gets no further bytes. Every block of rules version 5 has its records, also
without a fee. So an empty topic proves earlier rules, and a node cannot pass a fee off as unknown. Readers ignore further fields of a record, and the total is a list by asset,
which leaves room for a sponsor and for trading fees.

**Cost.** See [deposits](deposits.md): not distinguishable from noise.

**Checked.** The reference model test rebuilds every account from links, charges, trades and totals alone, after each version 5 block of its 1,500 random chains.
Against a local network with a fee and deposits, the released Python package paid, and read balances, parameters, history, orders, trade keys, deadlines, books and a fill stream.
A new failure reason gives it `ValueError`, and neither `Expired` nor a refusal.

**What failed.** The command line first printed `"fee": null` for old entries. The stored data directories compare whole answers and caught it; it now omits the fields.

**Open.** Blocks before version 5 state no fees, so an upgraded chain reconciles from the upgrade on.
