# Resubmitted payments of many old blocks were `Unknown`

**Found by:** A model tester of the clients.

**Symptom:** A restarted program submitted about 100 stored and confirmed payments at once. A third were `Unknown`, with four healthy validators.

**Cause:** One call loads at most 16 blocks from the disk, and answers `RateLimited` for the other transactions. The library took that for an overload.

**Fix:** That error, and the one for too many receipt bytes, has a `retryAfterMs` of 0. The library then gets each confirmation from that node with `getTransaction`, before it routes the replies.
It [obeys the retry hints](bug-resubmitted-payments-unknown-at-request-limit.md) of those calls.

**Test:** `resubmitted_payments_of_more_old_blocks_than_one_call_loads_are_confirmed` in `crates/rpc/tests/end_to_end/negative_outcomes.rs`.

**Cost:** The replies of such a call wait for up to one more `request_timeout`. What is not fetched by then goes to the next node as a refusal.
