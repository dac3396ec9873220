# A leading cancel removed an order that nobody had cancelled, or was missing

**Found by:** Two model testers of the libraries, on the unchanged programs.

**Symptom:** After a replacement of order 1 by 2 was abandoned:

- The caller's cancel of 2 expired too, and a payment 15 s later carried the library's cancel of 1, which removed a new order 1.
- The caller cancelled 1. Much later its cancel of 2 also removed the order 1 of a trade key.
- The session had signed a new order 1 before its cancel of 2. It sent no leading cancel, and the old order stayed open.

**Cause:** A leading cancel had a window of 120 s and no link to the caller's cancel. A renaming ended when the session signed an order with its old ID, and did not end when that ID was cancelled.

**Fix:** A leading cancel has the `expires_at` of the caller's, is abandoned with it, and returns if the caller submits its cancel again. A renaming ends only with a confirmation: of a cancel or an order with either ID.
A cancel of the old ID in an `all_or_nothing` batch does not count, because the batch can abort. If an order reuses the old ID, the leading cancel goes before the renaming.

**Rejected:** Forgetting a renaming once the floor has passed it. That loses a case that worked: the renaming fails, a payment confirms, and the caller cancels the new ID. An open order can fill, which is worse than a needless cancel.

**Test:** `renamings::` in `crates/client/tests/routing`. The simulator's applications now rename orders, and `unrequested_operation` checks each cancel that the library signs.

**Open:** If another process cancels order 1 and places its own orders 1 and 2, this session's cancel of 2 still removes both. Its calls are the same as if its own order 1 were open.
`leading_cancel_spares_an_id_that_another_process_has_reused` is the expected-failure test. Another session or version 1 cannot know the old ID at all.

**Superseded** by [former IDs](former-ids.md), whose model replaces the unit tests above. The reuse of the old ID by another process, and the cancel in another session, are fixed by it.
