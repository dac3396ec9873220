# A burst above a client's rate confirmed far less than its allowance

**Symptom.** Of 5,000 transfers sent at once to an idle follower, as few as 24 confirmed, although the limit allows 1,000.

**Cause,** by a reading of the code. Each call was charged when it arrived, and ordered by its `sequence` only afterwards. Later calls could take the tokens, and their transactions then lacked the refused predecessors.

**Fix.** A numbered call waits for the start of its predecessor before it is charged. Decoding follows that step, so it still runs in parallel.
The timeout for a gap has moved there too, and the wait before the admission needs none.

**Rejected.** Charging after the wait for the admission: transactions above the limit would first be decoded and tracked.

**Test.** `a_burst_spends_its_allowance_on_the_first_call_of_the_sequence`.

## Tokens for transactions without their predecessors

**Symptom.** The tokens that accrued after the first refusal went to its successors, which could only get `PredecessorMissing`. The resend then found the bucket empty.

**Fix.** For 500 ms after a session's lack of tokens, its connection remembers the last refused `valid_from`, for up to 256 sessions. A transaction that follows it gets the same `RateLimited`, and takes no token.

**What failed.** The first version had one time for the connection, which any refusal renewed. A model tester got a cancel refused 3 s after its predecessor (`refusals_of_other_transactions_prolong_no_gap_of_a_session`).
It also decoded each refused transaction whole, which raised the CPU time of a refused call of 300 large batches from 1.2 to 7.4 ms.

**Rejected.** Refunding each `PredecessorMissing` would make the signature checks of a flood free.

**Test.** `successors_of_a_rate_limited_transaction_take_no_tokens`.

**Cost.** The first 126 bytes of each refused transaction are decoded, and of the others during those 500 ms. A successor is refused in that time even if another node has accepted its predecessor.
