# A lagging node with a slow clock refused a paid user finally

**Found by:** A model developer of the scripts for open bugs, from a reading of the code and the journal. `paid-user-refused-with-slow-clock`
reproduces it.

**Symptom:** A validator that lagged 1 s, with its clock 1 s behind, was `active` and answered `InvalidTransaction` to 20 of 20 users who had just
been paid.

**Cause:** [The hold](bug-paid-user-refused.md) ended after 500 ms and a block that was newer than the call by the local clock. The clock's error hid
the lag. A follower also passed on the refusal of an upstream that lagged behind the follower itself.

**Fix:** The hold ends with a submission after a [read barrier](bug-denial-before-partition-is-noticed.md), and reads no clock. A follower also
requires that its own state cannot pay, and that its blocks lack the transaction.

**Tests:** `a_refusal_for_the_fee_is_final_only_after_a_read_barrier` and
`a_refusal_for_the_fee_is_not_final_below_the_barrier_or_against_the_state_of_a_follower` in `crates/rpc/tests/end_to_end/fee_hold.rs`. They replace
the two tests of the timers.

**Cost:** A final refusal takes one barrier instead of at least 500 ms, so a payment that is still pending at the call is less often awaited. Through a
follower, a payer whose balance is only reserved by pending transactions is refused once those commit, or gets `NodeBehind` after 1.25 s.
