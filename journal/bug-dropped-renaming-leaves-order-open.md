# An unpaid replacement with a new ID leaves its order open again

**Found** by running the scripts of `da41a81` unchanged on the build with client sessions. The port of `dropped-replacement-leaves-order-open` keeps the order ID, and passes.

**Symptom.** That of [the earlier bug](bug-dropped-replacement-leaves-order-open.md): the cancel of the new ID is confirmed with `order_not_found`, and the old order fills.

| Nodes | Library | Filled quantity, of 5 |
|---|---|---|
| `da41a81` | `da41a81` | 0 |
| With sessions | `da41a81` | 5 |
| With sessions | With sessions | 5 |

**Cause.** The earlier fix executed the replacement after the later cancel that funds it. That [breaks the signer's order](bug-unpaid-replacement-executes-late.md), so a session forbids
it, and the mechanism is deleted for version 1 too. A replacement that never executes creates no alias.

**Why it stays open.** Only a constant order ID has the [promise](../docs/exchange.md#aliases-and-former-ids), and it is now the default. The Python package of `da41a81` required
`new_order_id`, so the changelog has an upgrade step. Not tried: the library could cancel the old ID when it skips such a replacement, but it would then sign an operation that no caller requested.

**Test.** `checks/known_issues/dropped-renaming-leaves-order-open`, which is the earlier script unchanged.
