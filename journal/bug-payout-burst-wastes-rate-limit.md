# A burst above a client's rate confirmed far less than its allowance

**Symptom.** Of 5,000 transfers sent at once to an idle follower, as few as 24 confirmed, although the limit allows 1,000.

**Cause,** by a reading of the code. Each call was charged when it arrived, and ordered by its `sequence` only afterwards. Later calls could take the tokens, and their transactions then lacked the refused predecessors.

**Fix.** A numbered call waits for the start of its predecessor before it is charged. Decoding follows that step, so it still runs in parallel.
The timeout for a gap has moved there too, and the wait before the admission needs none.

**Rejected.** Charging after the wait for the admission: transactions above the limit would first be decoded and tracked.

**Test.** `a_burst_spends_its_allowance_on_the_first_call_of_the_sequence`.

## Tokens for transactions without their predecessors

**Symptom.** The tokens that accrued after the first refusal went to its successors, which could only get `PredecessorMissing`. The resend then found the bucket empty.

**Fix.** For 500 ms after a lack of tokens, a connection remembers the last refused `valid_from` of up to 256 sessions. A transaction that follows it gets the same `RateLimited`, and takes no token.

**Rejected.** Refunding each `PredecessorMissing` would make the signature checks of a flood free.

**Test.** `successors_of_a_rate_limited_transaction_take_no_tokens`.

**Cost.** Refused transactions are decoded on every connection, and the others twice during those 500 ms. A successor is refused in that time even if another node has accepted its predecessor.
