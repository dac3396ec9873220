# An unpaid payment executes late if it has the `valid_from` of the cancel behind it

**Found by** a model tester of the fix for [unpaid payments](bug-unpaid-payment-executes-after-later-ones.md). It needs no fault.

**Symptom.** That bug remained for a burst with one `valid_from`, for 5 of 5 traders. The library's own windows strictly increase.

**Cause.** The cancel ended only what had a smaller `valid_from`, because nothing told an equal one before it from one behind it.

**Fix.** The [order of arrival](bug-presigned-payment-after-cancel-expires.md) does, so the cancel also ends equal ones that arrived before it.

**Tests.** `unfunded_removal_drops_the_entries_of_its_signer_that_precede_it_in_arrival_and_valid_from`, and `checks/reproductions/equal-valid-from-reorders-unpaid-payment`.

**Cost.** The rest of such a burst, if it misses the cancel's block, waits for its commit.
