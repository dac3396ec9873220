# A session skipped valid payments that nodes had accepted

**Found by:** A model tester of the libraries, on the unchanged programs.

**Symptom:** Accepted payments were `Expired` long before the end of their windows, in three cases: the client's clock was 9 s ahead and each payment preceded a cancel; a commit took several seconds; or the session
signed a payment that was due five minutes later.

**Cause:** The library took another time for that of the chain. A cancel passed accepted predecessors after 2 s of the local clock, also if no block could have included them. Signing evicted each transaction that was 240 s
older than the new window.

**Fix:** A cancel passes them once a verified block is 2 s later than its `valid_from`, the clock and the block time at its submission. 2 s of monotonic time must have passed too, because the first two are too early with a slow clock, and the
third is stale in an idle client. Signing evicts only what no router has, and what is 240 s older than the clock.

**Test:** `cancel_passes_no_accepted_payment_until_a_block_is_2_s_later`, `window_ends_only_by_the_block_time` and `signing_a_distant_window_abandons_no_pending_transaction` in `crates/client/tests/routing`.
The simulator's `superseded_without_consent` accepted the local clock as a reason. It now takes only a block time that the library has seen, and rejects the old library in seed 1.

**Cost:** With a clock that is ahead, a cancel waits that much longer behind a predecessor that a faulty only endpoint keeps accepting.
