# Two reports of stuck cancels that showed no bug

**Found by:** Model testers of the fixes for [unpaid cancels](../docs/gossip.md#dependents).

## A covered run that stayed `pending`

**Report:** A fuzzer sent random parts of a run of unpaid cancels and its paying successor to random validators. In 3 of 171 cases the successor had no confirmation after 4 s, and a resend was answered `pending`.

**Cause:** The fuzzer did not check that a node had accepted the successor. A post-dated successor covers no removal, so a run that was valid 900 ms later was refused at first, and no later call happened to have all of it.
The final resend was its first admission.

**Evidence:** The fuzzer was changed to record acceptances, and given a lead of 1.5 s too. All 699 accepted runs were confirmed. The 81 others were post-dated, and no node had accepted their successor.

## `PredecessorMissing` for a payable cancel

**Report:** One cancel of the Python library was refused with this error in an overload. It was not reproduced, and the following is from reading.

The router does not end a session's cancel for that error. But a signer above 60 transactions a second loses its priority, and an overloaded route then sheds its unaccepted transactions, as
[the manual](../docs/client.md) says. A shed transaction is reported with the error of its earlier sends, which is `PredecessorMissing` behind a predecessor that was refused for capacity.
No node has accepted such a cancel, so `Refused` is correct, and the error has the same retry hint as `RateLimited`.
