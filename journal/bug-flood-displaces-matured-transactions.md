# A flood or a backlog made matured transactions expire

**Found by** a model's reading of the selection, and shown by two unit tests.

**Symptom.** While one account filled every block, only 16 matured transactions entered each, and 6 of 50 in a block of 100. And 100 accounts with ten matured transactions each kept a
later payment of their origin out of ten blocks.

**Cause.** Matured transactions got only the space that current ones left. An origin's first turns went by `valid_from`, and began again in each block.

**Fix.** Matured transactions get half of each limit of a block before the round robin. Each origin keeps its signers in the order of their next turns: a signer's turn is at the `valid_from`
of its first entry, but no earlier than the block that removed its previous one.

**Rejected,** by reasoning. A set of served signers beside the old scan would visit every matured entry in each proposal. A position at which the scan resumes is fair to entries, not to signers.

**Tests.** `flood_of_one_account_displaces_no_matured_transaction_of_others` and `matured_backlogs_of_many_accounts_starve_no_later_payment_of_their_origin`.
`matured_transactions_use_spare_capacity` asserted the old share, and is now `matured_transactions_use_half_of_a_block_and_its_spare_capacity`.

**Cost.** During a mass maturity, current transactions have half of a block instead of all, so a load above half of the capacity is refused sooner. Removing a post-dated entry takes three more tree
operations, and a selection no longer scans the entries. Neither was timed.

**Limit.** Accounts with one transaction each are served by `valid_from`. If more matures than the chain commits within its windows, some expires in any order.

**Drained payers.** A model's review asked whether matured transactions whose payers were drained after the last audit can take that half for free. They can, each in one draft of each proposer, until the sweep of the audit evicts it.
Current transactions keep their half, as beside a backlog that pays: `drained_matured_transactions_leave_half_of_each_draft_and_are_drafted_once`. That is one more [flood that pays no fee](bug-floods-without-a-fix.md), and it needs a funded account for each turn
ahead of another signer. It was not run on real processes.
