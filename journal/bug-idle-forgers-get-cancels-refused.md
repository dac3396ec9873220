# One bad signature in a large call locked its address out of a follower for 5 s

**Found by** a model tester of the [previous fix](bug-forged-signatures-slow-follower.md).

**Symptom.** 30 addresses had sent one forged signature each. After one bad signature among its 900 payments, a client got `RateLimited` for all of its next 40 cancels, on an idle follower.

**Cause.** The cost of a call was multiplied by the number of isolated clients, as if each used its whole share.

**Fix.** A debt is the plain cost. Every 100 ms the elapsed time is divided equally among the debts, and what one does not need goes to the others (max-min fairness). The total rate is as before.

**Rejected, by reasoning.** Refusing only while a shared, unmultiplied budget is in debt too: one flooding address keeps it in debt, and the idle ones then have their effect again.

**Tests.** `idle_forgers_do_not_reduce_the_share_of_an_isolated_client`, `flooding_clients_share_the_rate_of_forged_signatures_equally` and the script `idle-forgers-get-cancels-refused`. All fail without the fix.

**Cost.** Each isolated address has a burst of 117 forged signatures, however many there are. Its first call could already hold more. The debts are sorted at most ten times a second.
