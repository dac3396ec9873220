# A burst above a client's rate confirmed far less than its allowance

**Symptom.** Of 5,000 transfers sent at once to an idle follower, as few as 24 confirmed, although the limit allows 1,000.

**Cause,** by a reading of the code. Each call was charged when it arrived, and ordered by its `sequence` only afterwards. Later calls could take the tokens, and their transactions then lacked the refused predecessors.

**Fix.** A numbered call waits for the start of its predecessor before it is charged. Decoding follows that step, so it still runs in parallel.
The timeout for a gap has moved there too, and the wait before the admission needs none.

**Rejected.** Charging after the wait for the admission: transactions above the limit would first be decoded and tracked.

**Test.** `a_burst_spends_its_allowance_on_the_first_call_of_the_sequence`.

**Cost.** The tokens that accrue between the first refusal and the end of the burst still go to transactions without their predecessors.
