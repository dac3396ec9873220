# The lookup of a large receipt timed out on a slow link

**Found by:** A model tester of the connectors, with honest nodes.

**Symptom:** At 1.25 MiB/s, `query transaction` of a sweep of 50,000 orders failed, and `resolve_transaction` gave an unknown outcome.

**Cause:** A lookup had the timeout of a small call, but that receipt has 3.8 MB. TypeScript had the same mistake.

**Fix:** Rust repeats a lookup that no endpoint has answered as a bulk call. TypeScript gives the second call to an endpoint the bulk timeout.

**Tests:** `a_receipt_whose_transfer_exceeds_the_request_timeout_is_looked_up` in `crates/rpc/tests/end_to_end/huge_blocks.rs`, and "a lookup gets a receipt whose transfer exceeds the request timeout" in `typescript/test/unit/submission.test.js`.

**Cost:** If every endpoint accepts connections but answers no lookup, the error comes one bulk timeout per attempt later.

**Rejected:** A bulk call from the start would let one faulty node hold every lookup for 12 s, or for minutes while it sends padding.

**Later:** Rust did not repeat the lookup if another endpoint had answered with a claim or an error. [It does now](bug-read-ends-at-failed-backend.md).
