# In TypeScript, a later skip left a leading cancel unnamed

**Found by:** A model tester of the leading cancels.

**Symptom:** A node lost a replacement of 1 by 2 and refused the next payment. The cancel of 2 was confirmed with `order_not_found`, and order 1 stayed open.

**Cause:** Any skip above the renaming moved the leading cancel to the position before the caller's, which was already signed and could not name it. Rust had the same mistake until its fuzzer showed it.

**Fix:** Only a skip that passes the position before the renaming rules that position out.

**Test:** "the leading cancel precedes the renaming although a later payment was skipped first" in `typescript/test/unit/leading-cancels.test.js`.

**Open:** Before this fix the tester's fuzzer left 3 orders open in 2,616 cancels. Two were not traced; each had a renaming that was refused and submitted again.

**Superseded** by [former IDs](former-ids.md), whose model replaces the unit tests above. The two cases were never traced; a submission no longer affects what a cancel removes.
