# A follower reorders a signer's transactions when its upstream fails

**Found** by a model tester of the followers: one transaction executed behind about 95 later ones. A record under flapping links and stalls had 15 inversions too, whose cause
is not established. **It is still open.**

**Likely cause.** The failed upstream had accepted the transaction and not yet gossiped it. The follower resends it only after 800 ms, and sends new ones to the next upstream at once.

**Possible fix, not made.** On a change of upstream, resend the accepted and unconfirmed transactions before any new one, as the client library does.

**Test.** `checks/known_issues/follower-reorders-after-upstream-failure`.
