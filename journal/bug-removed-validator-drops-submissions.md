# A removed validator dropped what it had just accepted

**Found by:** A model tester, with 200 payments a second to a validator while a change removed it.

**Symptom:** Six or seven payments were answered `pending`, and never executed.

**Cause:** The validator admitted submissions until it committed the change. Its last batches were then unsent or of the old epoch, and only a member of the new set repeats its pending transactions.

**Fix:** It answers `NodeBehind` from when it holds the authorized change, so its last batch leaves before the block with that change commits.

**Test:** `validator_refuses_submissions_once_a_pending_change_removes_it` and `checks/reproductions/removed-validator-drops-accepted-payments`.

**Cost:** It refuses clients up to 10 s earlier, while the change waits for validators that do not vote. One that misses the broadcast of the change still accepts them until the commit.
