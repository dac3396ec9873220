# A deposit lets a late request execute a passed payment

**Found by** a model tester of the [signer order](signer-order.md). It needs no faulty node, and **is still open**.

**Symptom.** One client link delays requests by 2.5 s. The library passes an unpaid payment, a deposit arrives, and the delayed first send executes after the signer's later transactions.

**Cause.** That of the [late request](bug-invalid-transaction-executes-after-cancel.md), whose file has the attempt and a possible fix.

**Test.** `checks/reproductions/deposit-revives-passed-payment`.

**Cost.** None, since nothing was changed.
