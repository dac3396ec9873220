# A fee audit on a lagging validator could reorder a signer

**Found by** a model's reading of the mempool, and reproduced in a unit test.

**Symptom.** A validator that lacked the block with a payment suspended the recipient's gossiped transactions. Once it had that block, it selected a later one
up to 200 ms before it audited the earlier ones again.

**Cause.** A suspended transaction held back no later one of its signer, and only its next audit resumed it.

**Fix.** A selection first resumes each suspended transaction whose signer has a later selectable one. The exact check of the draft then decides on its fee.

**Test.** `no_transaction_overtakes_those_that_an_audit_has_suspended_before_their_funds_arrived`.

**Cost.** Each selection looks at the suspended transactions of the last second.
