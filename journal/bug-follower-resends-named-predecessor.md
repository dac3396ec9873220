# A follower never delivered a `pending` transaction whose named predecessor had ended

**Symptom.** An upstream was silent, so the follower answered `pending`. The version 1 transaction named a predecessor that then expired or turned out invalid, and it never committed.

**Cause.** Each resend repeated the presence check, which no validator could pass any more. The rules that [replaced such a predecessor](bug-follower-loses-cancel-after-invalid-predecessor.md)
were [deleted with the implied order](sessions-in-rpc-and-followers.md), and nothing took over.

**Fix.** The check belongs to the submission, and `pending` ends it, as at a validator, which also keeps an accepted transaction when its predecessor expires. Resends therefore name no predecessor.
They still go out in the order of submission.

**Rejected.** Naming the predecessor while the follower holds it as unconfirmed: an invalid one stays so for five resends, about 25 s. Reporting the second upstream's
`PredecessorMissing`: the silent one may have both transactions, and the refused one would then execute.

**Test.** `a_pending_transaction_is_resent_without_its_named_predecessor`.

**Cost.** After a failover, a version 1 transaction can execute before the one that it named. Only sessions promise an order there.
