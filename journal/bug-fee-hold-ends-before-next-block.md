# A fee hold ends before the next block

**Found by** a model tester of [the fix for cancels through a follower](bug-follower-refuses-cancel-behind-last-fee.md). It is older than that fix, and **is still open**.

**Symptom.** At 2 s blocks, 30 traders without a free balance each sent a cancel and a cancel-all without waiting. Every cancel-all was refused with `NodeBehind`, which allows a retry.

**Cause.** The hold waits for the commit of the cancel, but ends after 1.25 s, to stay below the library's request timeout.

**Possible fix, not tried.** The library resends such a removal once its predecessor is confirmed.

**Test.** `checks/reproductions/fee-hold-ends-before-next-block`.
