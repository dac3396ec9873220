# The fee hold ignored `timeoutMs`

**Found** by a model tester of the clients: a call with a timeout of 500 ms took one block interval of 5 s.

**Cause.** The deadline began to apply only after the admission.

**Fix.** The hold ends at the deadline, with `NodeBehind`.

**Test.** `a_hold_ends_at_the_timeout_of_a_waiting_call` in `crates/rpc/tests/end_to_end/fee_hold.rs`.

**Cost.** A call with a short `timeoutMs` can get `NodeBehind` instead of the final refusal.
