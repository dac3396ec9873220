# The hold of a post-dated removal delayed its signer's current cancel

**Found by** a model tester of the [hold of removals](bug-cancel-refused-behind-pending-removal.md), of which it was a regression.

**Symptom.** A maker without a free balance sent a second post-dated cancel-all and then a current cancel. That took 1.2 s instead of 0.1 s, and the order filled.

**Cause.** The hold waited for the first cancel-all to commit, which it could not do in time, and the signer's later transactions wait behind a held one.

**Fix.** A validator refuses a post-dated removal at the read barrier, like any other transaction.

**Tests.** `a_validator_holds_no_post_dated_removal_beyond_the_barrier`, and `checks/reproductions/held-post-dated-removal-delays-cancel`.

**Cost.** A post-dated removal that pending transactions keep from paying has to be submitted again after them.
