# A user who had just been paid got a final refusal

**Found** by a model tester of the fees: a validator that lagged 300 ms with its clock 1 s behind, or lagged 1 s with a correct clock, refused the
payee finally.

**Cause.** The hold ended at a block that was newer than the call by the local clock, or else after a count of blocks. Each is wrong in one of those
cases.

**Fix.** A final refusal needs both 500 ms on the monotonic clock and a newer block. Without the newer block the answer is `NodeBehind`. A node that
lags more than 500 ms and whose clock is as far behind could still not tell: that takes a round trip to a quorum, and so a new validator message.

**Test.** Now `a_refusal_for_the_fee_is_final_only_after_a_read_barrier` in `crates/rpc/tests/end_to_end/fee_hold.rs`.

**Cost.** Every refusal for the fee takes at least 500 ms. A node whose clock is over 1 s ahead answers `NodeBehind` instead.

**Superseded.** A [read barrier](bug-paid-user-refused-with-slow-clock.md) has replaced both timers, with their test and their cost.
