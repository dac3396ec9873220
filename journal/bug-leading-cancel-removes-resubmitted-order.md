# A leading cancel removed an order that was submitted again

**Found by:** A model tester of the leading cancels, in their second fix.

**Symptom:** A replacement of 1 by 2 was refused. A new order 1 was refused and submitted again, and the caller cancelled 2. The library removed the new order 1.

**Cause:** That fix stopped counting an abandoned order as a reuse of its ID, and nothing undid that at a new submission.

**Fix:** The submission makes it a reuse again. Only its own confirmation then ends the renaming, because a later transaction may not name it.

**Test:** `resubmitted_order_with_either_id_is_not_removed_by_a_leading_cancel`.

**Superseded** by [former IDs](former-ids.md), whose model replaces the unit tests above.
