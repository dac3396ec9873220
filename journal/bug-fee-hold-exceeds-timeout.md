# The fee hold ignored `timeoutMs`

**Found** by a model tester of the clients: a call with a timeout of 500 ms took one block interval of 5 s.

**Cause.** The deadline began to apply only after the admission.

**Fix.** The hold ends at the deadline, with `NodeBehind`.

**Test.** `a_hold_ends_at_the_timeout_of_a_waiting_call` in `crates/rpc/tests/end_to_end/fee_hold.rs`.

**Cost.** A call with a short `timeoutMs` can get `NodeBehind` instead of the final refusal.

## The limit of 1.25 s

A model's review found that no test asserted this limit any more. The new one, `a_hold_without_a_final_refusal_ends_after_1250_ms`, showed that the wait for the
barrier's height came on top of the barrier's own timeout, up to 1.75 s in all. One deadline now covers both. A node whose barrier takes over 750 ms has less time for the block.
