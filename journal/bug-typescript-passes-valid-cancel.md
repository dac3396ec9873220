# A TypeScript session passed valid cancels and payments

**Found by:** Model testers of the connectors and of the library.

**Symptoms:**

| Trigger | Effect |
|---|---|
| Two cancels expire in an outage | The third was skipped with 0.8 s left, and its order stayed open |
| One endpoint repeats "invalid" while the other restarts | The cancel was abandoned on that node's word |
| A stall or a lost connection, with a cancel behind accepted payments | The payments counted as unaccepted, and were skipped |
| Accepted transactions cannot pay | The cancel behind them took 2 s, because a commit had reverted the early check by accident |

**Cause:** Five places abandoned a transaction, by the local clock and by counts of answers.

**Fix:** `#abandonSlot` is the only one, and asks `canAbandon`, which runs the cases of `vectors/abandonment.json`. Windows end by the latest verified block time, which the client polls while its oldest transaction is overdue.
A removal is passed only if three different endpoints, or all, find it blocking at the current floor. A failed connection or an unavailable node revokes no acceptance. `InternalError` is no longer a refusal, as in Rust.

**Tests:** `typescript/test/unit/abandonment.test.js`, and "passes accepted transactions that cannot pay before the resend timeout" in `submission.test.js`.

**Cost:** With at most three endpoints of which one is down, an unpaid cancel is not skipped before its window ends. Its successors then depend on a node that includes it.
In random sessions of a drained account with one of two endpoints down, 6 of 8 final cancels expired before nodes did that, and 0 of 79 afterwards.

**Wrong guesses:**

- The margin first grew only in the periodic pass. The expiry scanner can see the header first, and the session then never counted that expiry.
- "The last reply was an unavailability" is true most of the time if one of two endpoints is down. The margin now applies while any endpoint's last reply was served.
- Refusing only the newest removal, and only without an unresolved predecessor, left two unpaid cancels waiting for each other. A predecessor that no node can have does not count.
