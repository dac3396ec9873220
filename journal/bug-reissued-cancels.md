# A session skipped valid cancels, and its reissues removed the wrong orders

**Found by:** Model testers of the libraries, on the unchanged programs.

**Symptom:** One node's `InvalidTransaction`, or one `RateLimited`, got a valid revocation, cancel-all or leading cancel skipped. A skipped cancel by ID was signed again at the end of the session. That
[reissue](reissued-cancels.md) removed an order of another process, missed an order that had been renamed, or ended with its process.

**Cause:** An unpaid cancel blocked its session, so the library had to pass cancels on an unverified answer. A reissue has another position and time than its original, so it cannot have the same effect.

**Fix:** Nodes now include up to 16 unpaid removals with a successor that pays. Reissues are deleted, with the registry of order IDs and the rule that passed an accepted cancel after 6 s. A removal with an unresolved successor is resent
in one call with it, to one endpoint after another. It is passed only when it expires, or when three distinct endpoints, or all, call it blocking (`routing/streams/blocking.rs`). Refusals are reported newest first.

**Test:** `removal_is_passed_only_if_three_of_four_endpoints_call_it_blocking` and the others of `crates/client/tests/routing/sessions/cancels.rs`, which replace those that required a reissue. In the simulator,
`unrequested_operation` rejects every reissue, and `superseded_without_consent` counts the endpoints.

**Cost:** If the only endpoint drops a cancel, its successors wait for the end of its window. So do those of a run of over 16 unpaid removals, or of any on nodes of an earlier release, while too few endpoints answer: for example one of two.
An expired cancel is not repeated.

**What the first version missed:**

- A signer that flooded cancels always had a successor, so none was shed in an overload: the longest wait in `cancel_of_a_light_signer_passes_a_backlog_of_cancels` grew to 3.3 s. A removal without priority now takes its unaccepted successors along.
- A drained maker that keeps cancelling has no paying successor, and its run outgrows one call. More than 32 invalid removals in a row therefore count as blocking without one.
- Repeating each newly refused removal at once kept such a stream at one endpoint, which never gave three verdicts. It now happens only before the stream has moved.

The changed runs also showed an older race, in seed 19 of `final_cancel_needs_one_attempt_if_no_validator_is_faulty`. A cancel that lacked capacity was resent behind an abandoned predecessor, but refused if the same reply
had only just called that predecessor invalid. It is now resent in both cases.
