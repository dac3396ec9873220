# A follower resends an unpaid payment that a cancel has passed

**Found** by a model tester of the followers. It needs no fault, and **is still open**.

**Symptom.** A payment that was dropped as unpaid executed about 26 heights after the signer's cancel-all and second payment.

**Cause, by reading.** `remove_from_order` in `crates/follower/src/forwarding/unconfirmed.rs` leaves the entry scheduled for resends.

**Possible fix, not tried.** End its resends when a successor passes it, as the library does.

**Test.** `checks/known_issues/follower-resends-passed-payment`.

**Cost.** None, since nothing was changed.
