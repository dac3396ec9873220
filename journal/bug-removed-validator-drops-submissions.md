# A removed validator dropped what it had just accepted

**Found by:** A model tester, with 200 payments a second to a validator while a change removed it.

**Symptom:** Six or seven payments were answered `pending`, and never executed.

**Cause:** The validator admitted submissions until it committed the change. Its last batches were then unsent or of the old epoch, and only a member of the new set repeats its pending transactions.

**Fix:** It answers `NodeBehind` from when it holds the authorized change, so its last batch leaves before the block with that change commits.

**Test:** `validator_refuses_submissions_once_a_pending_change_removes_it` and `checks/reproductions/removed-validator-drops-accepted-payments`.

**Cost:** It refuses clients up to 10 s earlier, while the change waits for validators that do not vote. One that misses the broadcast of the change still accepts them until the commit.

## A distant validator

**Found by:** A model tester of the fix above, with the removed validator 80 ms from the others. 4 to 18 payments were lost in 5 of 6 runs. The refusal also had no end if the change never applied, and `/readyz` stayed 200.

**Cause:** The next proposer included the change at once, so the epoch ended before the broadcast had reached the validator and its last batch had returned.

**Fix:** A proposer omits the removal of a reachable validator for 500 ms. The refusal ends 12 s after the first change of the epoch arrived, and meanwhile `/healthz` and `/readyz` say `leaving`.

**Rejected:** A delay from the measured round trip, which is the median of a group and misses one distant member. Handing the last transactions to the new set needs a new message, with its own limits and ordering.

**Test:** `change_waits_up_to_ten_seconds_for_the_remaining_validators_to_vote`, the test above, and `checks/reproductions/distant-removed-validator-drops-accepted-payments`.

**Cost:** A removal or a key rotation takes 500 ms longer. If it replaces the whole set, all validators refuse submissions for that time.

**Open:** At 350 ms each way, 20 to 24 payments were lost in 3 of 3 runs (`checks/known_issues/very-distant-removed-validator-drops-payments`). By reading, a validator also drops its last batches if it misses the broadcast, or if the change applies after the refusal has ended. The libraries resend them.
