# A refused replacement leaves its order open after the cancel of its chain

**Found by** a model developer, as what remains of the [dropped replacement](bug-dropped-replacement-leaves-order-open.md). It needs no fault.

**Symptom.** A maker without a free balance sent the replacement of ask 1 by 2, which was refused. The cancel of 2 was confirmed with `order_not_found`, and ask 1 filled.
The same holds for a link that expires, or that the pools drop because it stays unpaid.

**Cause.** Only the execution of the replacement tells the chain that 2 stands for 1.

**Why no node can fix it.** The blocks are the same as if the maker had never signed the replacement, and then the cancel of 2 must leave ask 1. So either the block includes a transaction
that is unpaid or expired, or the cancel names the old ID. A batch of cancels with the ID of each unconfirmed link does that, as does a cancel-all.

**Test.** `checks/reproductions/refused-replacement-leaves-order-open`.

**Cost.** None, since nothing was changed.

**Resolution.** Replacements now keep their ID by default, and only that form has the promise. The script uses it, and passes. See [the ports](session-ports.md).
