# The repetitions of a JSON-RPC batch used up its client's requests

**Found by:** A model tester of the core, in the fix of `bug-batch-after-funding-commits-one-per-block.md`.

**Symptom:** Of a batch with a chain of 100 payers, a follower refused 72 as `RateLimited`. `e1ff64c6` refused none.

**Cause:** Each pass repeated and charged every call that was still refused, so `n` calls cost up to `n²/2` requests.

**Fix:** Only the first repetition is charged. A later pass has at most four calls for each that the last one finished, which bounds the free work by `4n`.

**Test:** `a_chain_of_payments_in_a_batch_takes_two_requests_and_a_bounded_number_of_attempts_for_each`.

**Cost:** Behind two levels of funding, 250 payouts take four passes instead of one.
