# A TypeScript cancel missed the order of a skipped replacement

**Found by:** A model tester of the connectors, from a recorded limit.

**Symptom:** A session replaced order 1 by 2 and cancelled 2. The replacement was skipped, the cancel was confirmed with `order_not_found`, and order 1 stayed open.

**Cause:** The chain stores an alias only for a replacement that executes, and this client had no leading cancel.

**Fix:** `renamings.ts` follows a cancelled ID back through the session's unresolved replacements. `leading-cancels.ts` puts a cancel of each abandoned one's old ID at one of two positions:

| The replacement is abandoned | Position | Named by |
|---|---|---|
| Before the caller's cancel is signed | Directly before that cancel | That cancel |
| Afterwards | Directly before the replacement | Its skip |

It is signed only once the caller's cancel is submitted, has its `expiresAt`, and is abandoned with it. The margin never passes it. Positions are now 2 µs apart.

**Tests:** `typescript/test/unit/leading-cancels.test.js`.

**Cost:** One fee, and one more prompt of a wallet.

**Remains:**

- If a skip has passed the replacement between the signing and the submission of the caller's cancel, nothing names the leading cancel. It is sent first, but a faulty node can leave it out.
- The session cannot see that another process has placed the old ID again, and then removes that order.

**Superseded** by [former IDs](former-ids.md), whose model replaces the unit tests above. It fixes both remaining cases.
