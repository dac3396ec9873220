# A released nonce lets a late request execute a passed payment

**Found by** a model tester of the [signer order](signer-order.md). It needs no faulty node.

**Symptom.** One client link delays requests by 3 s. A payment repeats a nonce whose window soon ends, and a second payment passes it. The delayed first send arrives when the nonce is free, and executes second.

**Cause.** That of the [late request](bug-invalid-transaction-executes-after-cancel.md), whose file has the attempt and a possible fix.

**Test.** `checks/reproductions/released-nonce-revives-passed-payment`.

**Cost.** None, since nothing was changed.

**Resolution.** The floor of a client session outlasts every window that it excludes. The script now checks that, across a restart. Transactions with the caller's nonce have no order. See [the ports](session-ports.md).
