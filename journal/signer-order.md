# One signer's order

Three testers in turn found 16 bugs in the [predecessors](bug-reorder-at-failover-in-overload.md), and each had been patched as a special case. These rules replace the patches.

| Who | Invariant |
|---|---|
| Library and follower | A send names the previous transaction that may execute. One that it skips is *passed*, and no node can admit a later send of that |
| Validator | It admits a transaction only after its predecessor, and with a [chain sum](bug-reorder-after-lost-refusal.md) only after all that precede it |
| Fee checks | A removal that executes without a balance [ends the earlier pending transactions](bug-unpaid-payment-executes-after-later-ones.md) |

A passed transaction may have committed, so the library still sends it, as its own predecessor. That gets a confirmation or a refusal, and never an admission.

**Tests.** `random_order` in `crates/client/tests/routing` and `random_tests` in `crates/follower/src/forwarding` run on virtual time against model nodes that refuse, pause, crash and
lose messages, with used and repeated nonces, unpaid and expired transactions and cancels; the first also has post-dated and shared ones. They check the order, that nothing is
admitted after it was passed, and that each valid transaction is prompt once the faults have ended. The earlier code failed 36 of 400 seeds and 80 of 200. The new code failed [one](bug-dropped-payment-is-resent-after-later-one.md) of 4,000, and none of 1,000.

**What lost.**

- A flag that makes a node refuse a transaction after any later cancel of its signer. It covers late requests, but not what the pools hold already.
- Dropping each pending transaction that a later one has overtaken. A faulty proposer could then end a replacement for good, and leave its old order open.
- Undoing a pass when the passing send is refused. It needs a record for each send, and saves only a duplicate whose first version is refused.
