# Limits on the state, and removals without a free balance

One fee bought 100 resting orders, and one account ran two of four validators out of 2.5 GB in 71 s. The options below were reasoned about; only
the chosen ones were built.

| Total | Verdict |
|---|---|
| Stored counters of accounts, orders and keys | Needs a scan at the upgrade, and misses balances and price levels |
| **The number of entries of the state** | Every node knows it, also after a snapshot, and it tracks memory |

Fills and transfers must go on in a full state, but each can create a balance, up to 10,000 for an account. A further quarter of the limit is
reserved for those, so that the state is still bounded.

| Orders of one account | Verdict |
|---|---|
| Count them at each place | An ordered search for each order, and a walk of up to 250,000 |
| Keep the count in a balance | Released clients reject a longer value of asset 0, and would list a new entry of any other asset |
| **One entry for each account with an order** | One more write for each maker of a sweep. A requote changes no count, and writes none |

The first block of version 2 counts the existing orders. A marker entry recorded that at first, but it changed the root of a state
that no transaction had changed. It is not needed: orders without any count can only come from version 1.

The limits have their own entry, which a genesis with the defaults omits, so chain IDs and the encoding of the parameters stay as they are.

## Removals

Holding back a fee with each order would change the held amounts that clients see, and would do nothing for existing orders. So a removal
executes first and pays afterwards if it can. Each unpaid one needs an order or a key that a paid transaction created: at most 100 for one fee.
