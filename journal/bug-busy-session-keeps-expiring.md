# After one expiry, a busy session expired everything on a healthy chain

**Found by:** Two model testers of the libraries, on the unchanged programs.

**Symptom:** A session submitted a transaction every 20 ms. After one pause of its validator or one dropped transaction, none executed for as long as the load lasted. It took
a lifetime of at most 2 s, a clock that was 5 s behind, or `all_or_nothing` cancels.

**Cause:** Each successor of an expired transaction got its skip 20 ms before its own end, which is less than a commit. The margin that ends such a run had three exceptions: it passed nothing
younger than 2 s, it was measured by the local clock, and it stopped at a cancel that could not be reissued.

**Fix:** The session ends windows by the latest verified block time (`session/expiries.rs`). A block time that ends a transaction also ends the successors within a margin, which is 0 after a confirmation, then 40 ms,
and doubles up to 4 s. It passes any transaction but the newest submission, and reissues nothing. A client with one endpoint probes it while a session is overdue, because it gets no other header then.
Every abandonment goes through `State::abandon_slot`, which checks its reason in `session/gate.rs`.

**Test:** `block_time::busy_session_gets_a_skip_that_can_commit_within_1_s_of_an_expiry` and the two tests of the margin, in `crates/client/tests/routing`. They replace three tests that required the first margin of 1 s and the reissue.
After a pause of 2.2 s, sessions with a lifetime of 1 s confirmed again in the next second. With the slow clock, one dropped payment cost about 1 s of payments.

**Cost:** Up to five probes a second to an only endpoint. A valid cancel can expire up to 4 s early, after eight expiries without a confirmation, and is not repeated.

**Wrong guess:** At first the router still forgot a transaction when the local clock ended its window. With a fast clock, the oldest transactions of the session then had no entry that could carry a skip. It now keeps the entry while
the block time advances, for at most `expiry_timeout`.

**Open:** The Rust client of the last release passed a valid removal only with a reissue or a repetition. In `margin_passes_no_valid_removal`, an expected failure, the margin skips a revocation 2.4 s before
its window ends. Exempting removals would keep a session of them expiring, which is this bug.
